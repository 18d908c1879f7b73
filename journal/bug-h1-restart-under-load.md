# H1: no recovery after a restart of all nodes under load

**Found by** `scripts/benchmark-restart` on nodes with one or two cores ([restart.md](restart.md)). **Open, and not reproduced.** Nothing was changed.

**Symptom.** Goodput was not back when the run ended, 21 to 27 s after the first commit. Three later runs by a tester recovered in 25 to 45 s.

**Tried,** in the simulator only: one node per site and 250 transactions of 25 items per second. All nodes were killed and restarted, and their
CPU cost was multiplied for 10 s, in place of code that is not yet compiled.

| CPU cost | within 1 s during those 10 s | in each of the next 10 s |
| --- | --- | --- |
| normal | 99 to 100% | 100% |
| 4 times | 76 to 99% | 100% |
| 10 times | 35 to 82% | 100% |

So these clients' retries do not sustain the overload. That agrees with the earlier profile, in which the loops competed with the JIT compiler.
The simulator has no compiler and no HTTP connections, and its clients give up after 1 s, so it rules out none of those as a cause.

**Test.** There is no expected failure. `RecoveryUnderLoadTest.recoversFromRestartOfAllNodesOnceTheirCpuCostIsNormal` keeps the last row, and passes.
