# H1: slow recovery after a restart of all nodes under load

**Found by** `scripts/benchmark-restart` on nodes with one or two cores ([restart.md](../restart.md)). **Partly fixed.**

**Symptom.** Goodput was not back when the run ended, 21 to 27 s after the first commit. Three later runs by a tester recovered in 25 to 45 s.

**Reproduced** on real processes: one node per site, each pinned to its own cores, with stock clients. All were killed, and started 1 s later.
Other programs took up to 60% of those cores at times, so equal runs differ widely.

| cores per node | rate | first commit (s) | from then until 99% stay on time (s) |
| --- | --- | --- | --- |
| 1 | 8,000/s | 9.9 | 18 |
| 1, with TLS | 6,000/s | 17.4 | 23 |
| 1 | 12,000/s, which overloaded it before the kill too | 10.5 | over 43; goodput was 77 to 99% from the 33rd second |
| 2, with the first form of the fix | 12,000/s | 6.9 | 23 |
| 1, without the optimizing compiler | 8,000/s | 5.7 | 5 |

**Causes.**

1. A leader's compilers need 14 to 18 CPU seconds, and get half of its core. The loop has 40%, and runs slow code meanwhile. A JFR profile of the
   loop had no dominant cost. Goodput rose as that work ended, so the retries do not sustain the overload.
2. The loop's wait for its own compilers counted as starvation. The node shed all leaders to one that had not compiled that code either,
   and goodput fell again, in one run from 3,168 to 516/s.

**Fix,** of the second cause. A loop's wait counts as its own CPU time while compilers run, as far as no other process can have caused it.
A first form also credited some of the wait for other processes, which may have caused [shedding between equally starved nodes](h2-overload-with-large-items.md).

| build; one core and 9,000/s | runs that shed leaders | seconds from the start until 90% of the rate first commit |
| --- | --- | --- |
| before | 2 of 4 | 42 and over 42 in those; 30 and 30 in the others |
| first form | 0 of 4 | 26 and 32; over 42 in two runs in which other programs took over half of the core at times |
| final form | 0 of 1 | 40; its leaders were in several sites |

So the fix removes the second fall, but these few runs show no shorter recovery. 0.2.0 was not run again.

**Failed attempts** for the first cause, with one or two runs each. Less inlining, no speculative traps, and later profiling (`Tier3DelayOn=1`) were all
within the spread of equal runs. A niceness of 7 for the compiler reached two thirds of the rate sooner, and 90% later. Without the optimizing compiler, the loop needed 60% more CPU for good,
which would turn a slow recovery into a permanent overload.

**Leaders in two sites** would halve each leader's work while it compiles. In the model below, `leader_sites = 2` had 89% on time after 12 s instead of 71%, and recovered after 22 s instead of 30.
That still misses the target, and gathering the leaders afterwards costs a handover, so it was not built.

**Cost.** A single restarted node that lags only for its compilers keeps the leaders that it has received, if it is its site's only node.

**Tests.** `JvmTimeAccountTest`, which fails without the credit.
`RecoveryUnderLoadTest.recoversFromRestartOfAllNodesOnceTheirCpuCostIsNormal` requires a recovery after 10 s at ten times the CPU cost.

`recoversWithinTenSecondsOfARestartOfAllNodesThatCompileOnOneCore` is expected to fail, with 76% on time after 12 s. The simulator has no compiler, so `CompilerModel` applies the
measurements above: 15 CPU seconds of compilation, which get half of the core or whatever the loop leaves, and steps that cost up to 60% more until then. Its control has no compilers, and passes.

| transactions of 25 items | 99% are on time again after, without the model | with it |
| --- | --- | --- |
| 250/s | under 2 s | under 2 s |
| 350/s | under 2 s | 20 s |
| 450/s, as in the test | under 2 s | 30 s |

The test thus shows that one node takes all leaders at a rate that it cannot yet serve. It would not notice a change of the JVM's options; that needs new measurements for the model.
