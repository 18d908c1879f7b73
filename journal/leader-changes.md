# The cost of a leader change

## Problem

A failover takes about 0.6 s, so a purchase with a timeout of 1 s could survive it. Yet a killed leader, a lost site and a starved leader each made seconds of traffic late.
`scripts/benchmark-events --record-metrics` showed that most late purchases after a kill had been refused: the new leader served after 0.5 s, with an admission window of 256 writes.
Its queue lowered the admission level, and the retry hints then passed the clients' deadlines.

Figures are seconds of traffic. *Simulated* ones come from [the experiment](experiments/leader-changes/LeaderChangeExperiment.java), at about 70% of the modelled capacity, with faults of 8 s.
*Small* ones are from one one-core node per site at 8,000/s, with faults of 15 s. **Each is one run unless it lists several, and no real runs alternated.**

## Changes

| change | before | after |
| --- | --- | --- |
| Burst credit: for 1.5 s, a backlog meets no window and does not lower the level. Measured together with the early release below | Simulated lost site, ordinary purchases: 0.37, with 2,079 refusals | 0.004, with none |
| The CPU share, as a median of five samples of 100 ms, is reported at once, and the handover is not paced | Simulated starved leader of four: 1.30 at the onset, and 0.73 from a return during the fault | 0.17, and no return. Its threshold then rose from 300 to 400 ms |
| A busy link's retransmissions detect a heavy loss | Leaders moved after about 5 s | Suspicion after 0.4 to 0.8 s, but still 3.7 in a small run |
| One log tail per round trip, and standby stripes between followers; not measured apart. Repeated tails had sent 8 MB over a cold link, ahead of the votes | Small lossy site: 3.7 | 1.35. A small lost site cost 0.089, with 99.81% on time from the third second |
| A link that is cut off is closed, and its loss is forgotten afterwards | Small lossy site: 1.35 | 2.6 on the final build, so no gain is shown |
| Leaders return only after 1.5 s without starvation | One healthy-looking heartbeat returned 35 leaders to a two-core leader at 12,000/s: 1.52 | 0.77 on the final build, and no return |
| A CPU-bound node sheds to the third site only for refusals, from 8 s after a change of the site order | | Not measured |

## Reverted

| design | result |
| --- | --- |
| Gateways release their backlog once their own replica knows the leader (6c0c4b4c) | Simulated: 0.005, 0.009 and 0.005, against 0.010, 0.029 and 0.016. The backlog then competes with the first commit, which `FailureDetectionTest` forbids |
| A burst may wait 600 ms instead of 300 (83115ede) | Small lossy site: 2.77, against 1.35 and 2.6 without it. Gateways resend after 400 ms, which adds to the backlog |
| Leaders return to a new process over 2 s instead of 0.5 (43978200) | Wide transactions missed 99.9% in `RecoveryUnderLoadTest`, which they otherwise meet |

## One failed node

Simulated, with an outage of 20 s and three seeds. No ordinary purchase was late.

| nodes per site | all leaders follow | only its own leaders move |
| --- | --- | --- |
| 2 | 0.033, 0.029, 0.027 | 0.054, 0.069, 0.069 |
| 4 | 0.018, 0.020, 0.014 | 0.037, 0.044, 0.044 |
| 8 | 0.003, 0.005, 0.002 | 0.004, 0.006, 0.004 |

From four nodes on, only the node's own leaders now move. That costs hot purchases, and spares the other shards two moves to cold caches, which the simulator does not model.
The two rules were not compared on real processes. A standby replica was not built: it would add a fourth copy, and a follower's work on the busiest site.

## Four two-core nodes per site

One run each on a 32-core machine at 50,000/s, with the wait of 600 ms. The sustained rate was not measured. The audits passed, and **every target for late traffic was missed**.

| event | late | where |
| --- | --- | --- |
| A leader is killed, and starts after 10 s | 4.7 | 1.6 in the first 4 s. 2.4 from 8 s after its start, before any leader returned. About a third of the hot purchases in between |
| The leader site is lost for 15 s | 2.1 | 1.9 in the first 4 s, in which commits stayed below the offered rate. No leader went to the third site |
| Four busy processes, for 20 s | 7.4 | Not comparable: the host withheld 679 CPU seconds, and 91% were on time before the fault. No leader returned |

Three attempts to run three events at once, with one node per site, exceeded their limit of 240 s and gave no figures. The cause was [a JVM warning](slow-leaders.md#parallel-runs).

## Timelines at lower rates

Commit 69df0166, with the `wold` client, 200,000 members and reserved cores of a shared host. **Each row is one run,** with shortened events. One two-core node per site sustained 14,000/s there, and not 20,000/s.
The sustained rate of four one-core nodes per site was not measured. The audits passed, except that the rolling restart outlasted its shortened load, so its run counts as failed.

| nodes per site, rate | event | result | where the late purchases were |
| --- | --- | --- | --- |
| 4, 16,000/s | A leader is killed, and starts after 10 s | **6.14 s of traffic** | 0.06 before its start. 5.9 in the 10 s around the start of its loops, which lagged by up to 186 ms. It led nothing and served no client, yet commits fell to 1,156/s. Outside that period, 6 to 65% of the hot purchases were late |
| 1, 10,000/s | The leader site is lost for 15 s | 0.39 s; from the third second **99.63%, and 81.7% of the hot ones** | 0.31 arrived within 0.75 s of the fault. The successor's loop was saturated for a second, and its write queue refused about 3,000. That loop then stayed 75 to 93% busy |
| The same cluster | The leader is killed | 0.046 s; **151 late after its start** | 442 of the 464 were hot. The successor had led before |
| The same cluster | All nodes are killed | 11.4 s to recover | Commits began after about 8 s. The optimizing compiler then took most of a core for 6 s |
| 1, 10,000/s | Rolling restart | **About 96% in the worst 5 s, with 4,250 errors** | Three quarters of the errors came within 4 s of a SIGTERM. The successor got all leaders within about a second, and the clients at once afterwards. The restart of b began as soon as a was ready, before the leaders had returned |
| 1, 20,000/s, on b61a4c5d | The leader is killed | **20.9 s** | The rate was too high: the successor committed about 14,000/s for a minute |

In the first row, the replica peers of the restarted node forward all their messages for its site through it as soon as it answers a ping. One of them leads its shards meanwhile, so most transactions need that path.
The path was read from the code; no message was traced.

Pongs now decline forwarding while a node starts or stops. The first run of that, on a busy host, was worse, at **8.28 s of traffic.** Under 0.04 s was late in the first 32 s, which include the start of the node's loops.
From then on, other nodes' loops lagged for 10 s while they used little CPU. The cause of that is not established.

## Runs on an idle machine

Single runs of `scripts/benchmark-events` on 32 cores, in seconds of traffic. **No builds alternated,** so the columns do not isolate a change's gain. The first has the pongs and [one eligibility](slow-leaders.md#one-eligibility-again).
The second adds the warm-up below and the first version of the reverted queue, with site faults of 20 s; the host withheld 28 CPU seconds from its three `wold` runs with one node. The third is b4f14a33.

| nodes per site, client, rate | event | first | second | third |
| --- | --- | --- | --- | --- |
| 4, `wold`, 38,000/s | `kill-leader` | 0.12, of which 87% hot, and no burst at the node's start | | |
| The same | `busy-cores` | | 0.14 | |
| 1, `wold`, 16,000/s | `lost-site` | 0.96 | 2.9 | 0.61 |
| The same | `lossy-site` | | About 3.2 | 2.1 |
| The same | `busy-cores` | 2.0, of which 1.6 from a return | 2.2 | 0.09 |
| The same | `rolling-restart`, worst 5 s | 99.42%, 11 errors | | 97.2%, 6,135 errors |
| 1, `stock`, 12,000/s | `kill-leader`; `lost-site` | | 2.3; 2.0, with 46% of the hot ones on time | 0.72 at 10,000/s; not run |

## The warm-up missed a leader's first request

The deoptimization log showed that a new leader's first request discarded the compiled coordinator. No shadow request had a signature's date, and no bucket of a shadow ledger's index had overflowed.
Shadow requests now have dates, and one round sends 900 tokens to one shard. Those traps are gone from the log; the gain was not measured alone. The HTTP layer's error paths and a full prefetch queue still trap.

## A queue by deadline (reverted)

A successor refuses a write after 300 ms in its queue, although the client may have time left, and gateways resend queued writes after 400 ms. Commits 102f660b and 09bbc566 started a burst's writes by their clients' deadlines,
let them wait for 65% of the timeout, and suppressed resends while earlier writes still committed. These `lost-site` runs had one node per site on reserved cores of a busy host. The first had an outage of 60 s, and the others of 10 s.

| rate | with that queue | without |
| --- | --- | --- |
| 14,000/s | 0.31, of which 0.1 at the onset; 0.61 under a profiler | |
| 16,000/s | 2.1, while other processes took a quarter of the loop's core | 1.1 |
| 19,000/s | 3.9, under a profiler | |
| 15,000/s, alternating, with the wait shortened by the started writes' latency | 2.4 and 0.29 | 1.2 and 1.4 |

The result has two modes. A successor with spare capacity drains the backlog in 1.5 s with almost nothing late. Otherwise writes start at the end of their slack and finish after the timeout, clients resend them,
and commits fall to a third of the offered rate. The runs at 14,000 and 19,000/s also had a defect that understated the queue's delay. The revert preceded the last pair, so its message overstates the loss:
**no gain is shown, and no loss either.** It needs alternating runs on an idle machine.

Later runs alternated on eight-core guests of shared hosts, with `wold` at 12,000/s and `stock` at 9,000/s. [The manual](../docs/operators/failover.md#on-shared-hosts) has those without the queue. They show the same two modes:

| event | `wold`: with; without | `stock`: with; without |
| --- | --- | --- |
| `kill-leader` | 0.06, 0.05; 0.07, 0.07 | 0.91, 0.62; 1.2, 1.0 |
| `busy-cores` | 0.03, 0.08; 0.11, 0.06 | 0.61, 0.06; 1.6, 0.16 |
| `lost-site` | 28.8, while the host withheld 2.4 cores; 1.2, 0.27 | 3.1; 2.0, 1.9 |
| `lossy-site` | 0.52; 0.68, 0.70 | 5.7; 2.4, 2.6 |
| `rolling-restart`, worst 5 s | 99.70%; 99.57% | 97.85%, with 241 errors; 99.25% |
| `partition-readers` | 99.99%; 100% | 90.3%, with 54 errors; 99.998% |

## Open

- Hot items at a round trip of 80 ms are the largest remaining cost. A standby replica in the leader site would avoid that for one node, and was not built.
- A handover of 0.5 s stalls nearly every transaction. The slowest took 0.58 to 0.72 s in the simulator, and over 1 s on a busy host.
- A rolling restart's leader was saturated for 5 s, almost a minute after the last SIGTERM. No profile was taken.
- In one `lossy-site` run, the elections ended 1.3 s after both survivors had suspected the leader. Log tails on a cold link are the untested guess.
- A returning node needs about 35 s for its warm-up on two cores. An ahead-of-time cache with method profiles is untried.
- `mapStaysWhileLeadingMakesTheMachinesSlow` (T4) draws iterations of 10 to 600 ms, and expects no shedding. `leadersLeaveANodeThatIsFarSlowerThanOtherSlowNodes` requires it at 300 against 15 ms.
