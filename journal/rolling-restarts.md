# Errors in a rolling restart

## Problem

A client that changes its endpoint should see no error in a rolling restart. Under high load it saw thousands, for unknown reasons.

## Method

Each site had one node on one core, with TLS and round trips of 40, 60 and 80 ms. `wold bench` ran on a fourth core, with 100,000 members. Each node got SIGTERM once the previous one passed `/ready`, the leader first.
Each thread's CPU time and the nodes' metrics were sampled once a second. The host's other cores were busy. A compiled leader's loop needed 30 to 35% of its core at 7,000/s, 40 to 55% at 11,000/s, and 60% at 15,000/s, where its process needed 70 to 90%;
the sustained rate was not measured. **Each row is one run,** and every audit passed. Errors are refusals, timeouts and status 5xx.

| build | warm-up | rate | errors | when |
| --- | --- | --- | --- | --- |
| 4dcc7bbd | no, the default | 7,000/s | 24,218 | All in the 5 s after one of the two handovers |
| With the slow handover; two restarts | no | 7,000/s | 64,032 | None in the first handover. The second went to a node that had been ready for 0.3 s |
| With all fixes | no | 7,000/s | 15 | Timeouts in the first 3 s of the first handover |
| 4dcc7bbd | yes | 8,000/s | 0 | |
| With the slow handover; two restarts | yes | 11,000/s | 17,256 | 16,296 in the 4 s after the first node began to listen again. 960 at a pause of 203 ms in the second handover |
| The same; one restart, under a profiler | yes | 11,000/s | 0 | |
| With all fixes | yes, now the default | 11,000/s | 1 | A timeout in the second handover |
| With all fixes | yes | 15,000/s | **143,353** | 131,770 from the first handover until that node had caught up, 27 s later. The others began about 5 and 13 s after another node began to listen |

## Causes

| cause | state |
| --- | --- |
| The successor had not compiled a leader's code | [Fixed](bugs/drain-overloads-uncompiled-successor.md) by a warm-up for smaller nodes, and a slow handover |
| The restarted node was ready while it still compiled | [Fixed](bugs/ready-before-compilation.md) |
| A long compilation counted as starvation | [Fixed](bugs/long-compilation-counts-as-starvation.md) |
| A warm successor got a heavy load at once | [Fixed](bugs/drain-overloads-busy-successor.md) for a drain, and open for the leaders' return |
| A peer's return discards compiled code of the leader | Open |
| Near its capacity, a leader cannot carry the additional work of a peer's absence and catch-up | Open |
| Without a warm-up, a successor needs longer to compile than a drain may take | Open; the default now avoids it |

**The leader compiles again.** In the burst of 16,296 errors, the leader's CPU time for each commit rose from 41 µs to 200, and was about 100 for two more seconds. Its optimizing compiler has a low priority,
and got a tenth of the saturated core. The profiled run had no burst, but showed about 60 deoptimizations on the leader within a second of the peer's return, in TLS, the channel pipeline and the stripes.
The warm-up [omits Netty](failover.md) on purpose. So the burst's cause is inferred from two runs.

Nothing was tried against it. A process without privileges cannot raise the compiler's priority again, and [compiling without traps](failover.md#steady-state-cpu) costs CPU for ever.

**Near the capacity.** At 15,000/s the successor's core was full throughout: 60 to 75% for its loop, 10% for the compiler and up to 19% for the collector, with a heap of 409 MB. It had half of the clients instead of a third,
conflicts were 13% of the outcomes, and from the 12th second it also sent the catch-up. The refusals ended with that work.

`DrainUnderLoadTest` has expected failures for a leader whose CPU cost rises for seconds, and for a successor without a warm-up.

## Two cores per site

These runs had 25,000/s, 500,000 members and 3 GiB per node. The host's other cores were busy, and equal loads cost the leader 34 to 52 µs per purchase. Its loop was 60 to 85% busy before a fault, and 32,000/s overloaded it.
Every audit passed. A refusal that a retry overcame counts as an error.

| build | restarts | errors | when |
| --- | --- | --- | --- |
| 42ea9a84 | a, b, c | 234,480 | About 25,000 at the two handovers, and over 160,000 during the three catch-ups |
| With [the slow drain](bugs/drain-overloads-busy-successor.md) and both attempts below | a, b | 67,599 | None in a handover; all from the first node's return until 14 s later |
| With the slow drain alone, on a quieter host | a, b | 0 | 277 hot purchases failed by conflicts |

The runs differ more by their host than by their build. With one core at 15,000/s and a restart of the leader alone, 42ea9a84 had 2 errors, and the slow drain 1,416, all when the leaders returned.

**Failed attempt: a slower catch-up.** Two clusters restarted their third site 17 times in all, with the limit that applies [while the loop has a delay](background-work.md) changing each time.

| limit; W is the rate of new entries | errors of each restart, without a cluster's first |
| --- | --- |
| 2 MB/s + 1.5 W, as released | 0, 0, 0, 52,532, 0 |
| 2 MB/s + 1.25 W, less the entries that are streamed to that peer | 0, 0, 0, 0, 34,550; and 59,954 when it also applied without a delay |
| 2 MB/s | 0, 0, 0, 35,908 |

The last refusals came while the leader sent half of its usual bytes, so the catch-up's rate is not their cause. Until the peer has caught up, the leader has half of the clients, and retains 20 to 60 MB of log on its heap. In a profile, the collector then
paused it for 4 to 12% of the time, instead of 1 to 3%. A slower catch-up prolongs that. `givesNoErrorNearTheSustainedRateWhileAFollowerRestarts` models those pauses, and is expected to fail.

The first restart of both clusters had errors. The profile showed about 40 deoptimizations at that peer's stop, and 50 at its start, many in Netty's socket and TLS code.

**Failed attempt: both other sites.** A saturated node never sheds if it is the only leader. With that allowed, it shed half of its leaders to the third site after 7 s of refusals, and then the rest. That saturated the third site, and the refusals lasted 7 s more.

**Failed attempt: a slow return.** The drain's pace for every handover of a heavily loaded loop would cover the 1,416 errors. But `LeaderChangeTest.movesOnlyTheLeadersOfOneKilledNodeOfFour` requires the leaders back within 5 s, and failed.

## Failed purchases without an error

While the first site's only node is down, a commit needs the round trip of 80 ms. A hot merchant's 10 purchases/s then mark it for over 80% of the time, and a few purchases lose every conflict for the client's 5 s.
In the run at 8,000/s, 126 failed without any error, and every late purchase was hot. The failures ended when the node had caught up. A kill at 3,000/s with a start after 12 s gave the same: 5 of 135,354 failed, 18 to 25 s after the last error, and all 22 late purchases were hot.
That explains [the 3 failures](checks-of-0.5.0.md#runs) of the same run on 43a11e23. A [pipelined table](../docs/applications/conflict-modes.md) has no such limit. `HotItemLoadTest.finishesNearlyAllHotTransactionsAfterASiteLoss` is expected to fail, with 97% on time.

## Not reproduced

- The [6,135 errors](leader-changes.md#runs-on-an-idle-machine) a minute after the last SIGTERM. The runs continued for up to 170 s after it, and all their errors began at a handover, or within 13 s of a node's return.
- Nodes that took 109 and 115 s to become ready [under overload](checks-of-0.4.0.md). Without a warm-up, the longest here was 36 s, without an overload.
- [Lag with little CPU time](leader-changes.md#timelines-at-lower-rates) on other nodes after a start. Here, a peer's lag always came with a busy core.

H1, H10, H11 and T4 have other causes: no node is warm, or other processes take the cores. They are unchanged.
