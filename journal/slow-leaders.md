# Slow disks and starved leaders

## Problem

On f33c1e6 every quorum included the leader's own sync. With syncs that took 300 ms longer, 0.3% of the purchases were on time, no leader moved, and nothing reported the disk.
Four busy processes on a leader's two cores cost 3.3 and 4.8 s of traffic: the controller needed 5 to 9 s to shed the leaders, and in one run returned 29 of them during the fault.

All runs have one two-core node per site with one loop, 4 GiB and TLS, round trips of 40, 60 and 80 ms, and the `wold` client. A second of traffic is the late purchases divided by the rate.
**Only the results at the end have three runs.** The other figures are single runs at 20,000/s on a shared machine, or with a * at 25,000/s on an idle one.

## A slow disk

Each step removed one bottleneck and showed the next. The leader's syncs take 300 ms longer.

| step | result | next bottleneck |
| --- | --- | --- |
| Two followers commit without the leader (6d1cceb) | 76%* and 82% on time | A group commit had at most 8 MiB and takes two syncs, so the log wrote 14 MB/s of the 20 that arrived. The queue filled the heap, and collections took 30% of a core |
| The group's limit is 1/56 of the storage memory | 85%; collections take 10%. Between checkpoints, about 55 hot purchases per second are late | The leader applied only what it had synced, so marks, attempts and their budgets lived for a second |
| A serving leader applies in memory at the commit | 88%; collections take 2%, and about 6 hot purchases per second are late | A checkpoint took two syncs for each of 16 files, and shared its thread with merges. Writes are paced by it |
| No directory sync for a new file, merges yield to an urgent checkpoint, and both followers get the priority path | Only hot purchases were late during the next checkpoint. These three were not measured separately | A mark lasts 60 ms instead of 40, and clients of the other sites wait for the leader's reply |

Wrong guess: deferred application alone explained the collections. Applying early with the old group limit gave 59%*.

**Moving the leaders at once was worse than staying:** 95.2%*, with the old group limit. The other two sites are 80 ms apart, so about 200 hot purchases per second were late, and the move itself cost
a second of traffic. Its cause was not traced; the new leader's admission window starts small. So a leader with a slow disk leaves only after 2 s of refusals. Both variants were one-line switches, and were not kept.

### What depends on the leader's sync

| user | rule | check |
| --- | --- | --- |
| The commit index | The leader counts only with what it has synced | `LEADER_COUNTS_AFTER_SYNC` in `ReplicaModel`; mutation `LEADER_WAITS_FOR_SYNC` |
| A recovering winner | It serves only once its first entry is synced. Otherwise its crash and one more lost disk stop the shard | `SERVE_AFTER_SYNC`, in the model and as a mutation |
| Applied state | It reaches no disk and no other node before the log's sync. Followers have always applied in memory before theirs. The model has no store | Mutations `CHECKPOINT_AFTER_SYNC` and `SNAPSHOT_AFTER_SYNC` |
| Followers' inference, notices, reads from another site | Unchanged: they need the leader's sync report. Otherwise the commit index arrives with the next append, and the leader's own reply answers the client | `INFERENCE_WAITS_FOR_REPORT` |
| Log compaction | Followers keep what the leader's disk lacks, or its crash would need a snapshot | `RETAIN_FOR_UNSYNCED_LEADER` |
| The witness | It already waited for the local sync, so such a crash does not make the replica incomplete | `SyncOverlapTest.leaderThatCrashesBeforeItsSyncStillVotes` |
| A transfer | The order waits for the leader's sync or for the commit, whichever comes first | `PlannedTransferTest` |

The simulator's fault `CRASH_WITH_UNSYNCED_LOG` slows a disk, kills the process or cuts the power, and then isolates one follower.

## One eligibility (reverted)

Commits 7ce6a4d1 to 27a9662f hold this design. They were reverted, because the [alternating runs](#results) showed no gain for a starved node, and leaders left slow disks at a loss.

Raft had a lag rule and three disk flags, and the controller had its own test for starvation. `EligibilityMeter` now yields one ordered value, which followers state in acknowledgements.
The controller only records that a starved node's leaders have left, for weights and for the backoff of their return. It still sheds a node
that its own load saturates, since that needs the other leaders' headroom. T4 belongs to that rule, and remains.

A [first local rule](stable-leadership.md#leaving-a-slow-node) failed because a loop could not tell a slow machine from its own overload. Lag cannot: a starved leader lagged by 6 ms, like an overloaded one.
The share of the time in which the loop waits for a core can:

| loop | wait for a core, in samples of 100 ms |
| --- | --- |
| Healthy leader or follower | Mostly 0 to 20% |
| Starved leader | 50 to 60% |
| Starved follower | 30 to 55% |

So the same measure keeps leaders away after the delay has ended. Under an overload of 50,000/s, no leader moved. A leader leaves only if some voter is not even contended, because nodes
that share cores would otherwise pass the leaders around.

| four busy processes | seconds of traffic | cause of the rest |
| --- | --- | --- |
| Leaders leave by themselves | 0.67 in 25 s; 1.4* in 40 s | The checkpoint thread, at nice 12, got almost no time. The follower stopped acknowledging, and its loop lagged by up to 170 ms |
| That thread always at nice 0 | 0.25 in 30 s | The onset. Not kept, because its cost to a healthy node was not measured |
| Normal priority only while starved | 0.54 in 40 s | 0.27 at the onset, and 0.25 around a collector pause of 156 ms on the starved node, which is still the gateway of a third of the clients |

The stepwise return stalled at 70 of 121 leaders, because a loop's busy share barely falls with its load. After starvation, all leaders now return together.

**Costs.** An acknowledgement has one more byte. A node that stays starved keeps a third of its replicas, and their leaders stay in the second site; before, they returned once its weight had fallen.
The log's frame buffer can grow to 128 MiB instead of 16. `/ready` names the cause but stays 200, because all nodes can be slow at once.

## Results

Three alternating runs at 25,000/s, with a ramp of 14 s and a fault of 25 s. The three events ran at once on separate cores of one machine. Every audit passed, and **every target was missed**.

| event | target | f33c1e6 | with the quorum and the eligibility |
| --- | --- | --- | --- |
| Syncs +300 ms, on time | 99.9% | 0.3, 0.3 and 0.5% | 88.3, 91.9 and 97.9% |
| Syncs +100 ms, on time | 99.9% | 46.3, 47.0 and 44.8% | 88.2, 82.8 and 89.3% |
| Four busy processes, traffic | 0.5 s | 2.6, 2.1 and 5.2 s | 6.4, 4.5 and 3.3 s |

The leaders left in five of the six runs with a slow disk, and most late purchases came after that. Which rule moved them was not recorded. Three of the new build's nine runs had hundreds or thousands of late purchases
before the fault, and none of f33c1e6's. That build has the other changes of 0.4.0 too, and its capacity was not measured, so the rate may have been well above 70% of it.

## At a rate below the capacity

All figures here are single runs. Without a fault, one node per site sustained 14,000/s on the shared machine, and had only 94% on time at 20,000/s. So the runs above were probably at or over the capacity.
An idle machine sustained 18,000/s with the `wold` client, the only rate that gave a result there; the `stock` client reached that rate only after a backlog. Four nodes per site had 99.83% at 56,000/s.
The rates of 16,000, 12,000 and 38,000/s are therefore estimates of 70%, and the first has no measured upper bound.

At those rates, slow disks and packet loss [met their targets](../docs/operators/failover.md), with no further change aimed at them. Behind a slow disk, nearly every late purchase is hot, and the median rises from 71 to 122 ms.
The 44 errors of stock clients beside partition readers were not traced.

**Starvation misses its target.** Four busy processes cost 3.4 and 4.8 s of traffic on the idle machine, where leaders returned during the fault. Those runs recorded no metrics.
The likely cause is that the controller compares the node's CPU share with its substitute's, which varies. Two runs on the shared machine recorded them:

| rate | traffic late | where the purchases waited |
| --- | --- | --- |
| 14,000/s | 0.69 s | The leaders left after 1.5 s, since that needs 0.4 s of saturation, a heartbeat and a change of the map. Four fifths of the late purchases fell in the first 2 s |
| 12,000/s | 2.6 s | The leaders left within 2 s. With 0.3 cores, the node then lagged by over 110 ms as a follower and gateway, and refused its own clients until the sixth second |

**A second attempt at one eligibility** is [in this release](#one-eligibility-again). A starved leader hands over by itself, and a slow disk moves nothing. In one run at 12,000/s, the leaders left after about 0.8 s and the onset cost 0.18 s.
But 57 leaders returned after 25 s, for a total of 0.55 s. With a stricter rule none returned, in a run whose machine was too busy to give a figure: 86% were on time before the fault, and 12.7 s were late.

A leader site with 20% loss cost 2.8 s at 12,000/s. It was suspected after 0.6 to 0.8 s. The new leader then refused writes for 2 s with a full queue, and a fifth of the hot purchases stayed late.

Those runs, with `wold` at 16,000/s and `stock` at 12,000/s, had 99.989 and 99.913% on time behind syncs of 300 ms, and 99.985 and 99.914% behind 100 ms. Two later runs beside partition readers had no error.

## Checkpoints on a slow disk

In one run of 0.5.0 with 3 GiB, each delay of the leader's syncs lasted 12 s. At 17,500/s, 99.997% were on time with 100 and with 300 ms. At 25,000/s, 99.95% were with 100 ms, and 89.4% with 300 ms.
A checkpoint syncs its 16 files in sequence, and took about 6 s. The write buffer filled meanwhile, and the leader refused writes for 3 s. `SlowLeaderTest.refusesNothingDuringCheckpointsWithSlowSyncs` is expected to fail. No fix was tried.

## One eligibility again

[leader-changes.md](leader-changes.md#runs-on-an-idle-machine) has the runs. Each of these rules followed one timeline, and none was measured alone.

| observation | rule |
| --- | --- |
| With one node per site, leaders returned after 20 s, which cost 1.6 s of traffic. The code allowed that once the node's weight was lowered | A weight counts only in a site of several nodes |
| With four nodes, the starved follower waited so rarely that it looked eligible, and leaders returned twice | It stays contended until its cores have idle time |
| On separate machines, starved nodes of the second site shed to the third during a site's outage. That made 500,000 to 600,000 purchases late, against 260,000 without it, on hosts that withheld varying CPU time | The third site gets leaders only from the controller, after 2.5 s of saturation. Never using it would leave a lasting starvation unrelieved |
| A starved gateway refused 4,800 of its own clients' requests, with hints beyond their deadlines | It answers 503 while the leaders have capacity |

**Leaders still returned once in the last two runs,** 20 s after they had left. A loop counts as starved for that long, and Raft transfers to one that is only contended. The likely cause is that the map did not list those shards as shed.
Keeping the loop starved until its cores have idle time is untried.

## Parallel runs

Clusters in separate PID namespaces share `/tmp`, so their JVMs collided on a statistics file and printed a warning to stdout. The launcher took that text for JVM options, the node did not start, and the cluster's founding waited for it.
The launcher now sends the JVM's warnings to stderr.
