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

Commit a4147a31, which is not on the main line, avoids such a node as a hop. Its one run was worse, at **8.28 s of traffic, so no gain is shown.** Under 0.04 s was late in the first 32 s, which include the start of the node's loops.
From then on, other nodes' loops lagged for 10 s while they used little CPU. The cause of that is not established.

## Open

- New leaders commit less than the offered rate for 3 s, and lag by over 150 ms in the third. That needs a profile; the resends, collections and checkpoint pacing are candidates.
- A restarted node answers pings while it replays and compiles, so other sites forward through it again. Its pongs should decline that until it is ready, and while it drains.
- A shutdown moves leaders and clients to the successor almost together. A pause between the two is untried, as are the standby replica and an ahead-of-time cache with method profiles.
- A starved node remains a gateway and a forwarding node, and its checkpoint thread gets [almost no time](slow-leaders.md). With four busy processes on its only core, it also
  slowed the controller that it ran, and shed after 3 s.
- Saturation, starvation and disks still have separate rules.
- `mapStaysWhileLeadingMakesTheMachinesSlow` (T4) draws iterations of 10 to 600 ms, and expects no shedding. `leadersLeaveANodeThatIsFarSlowerThanOtherSlowNodes` requires it at 300 against 15 ms.
