# T6: catch-ups that exceeded the simulator's liveness timeout

**Found by** the simulator, in 3 of 78,000 seeds, once the [extra 240 s](bug-t3-t8-loosened-fault-tests.md) were gone. They had three causes.

| seed, commit | symptom | cause | fix |
| --- | --- | --- | --- |
| 1100944, d8a5dba | A restored replica recovered forever | It had applied replaced entries and compacted them. The leader resent from the common position, which the replica rejected as being before its base, so the logs were never compared | The leader probes at the replica's commit position if that contradicts its log. The replica also recognizes a later term before its base, in appends and snapshots |
| 1022593, 3e77b7e | A shard had no leader for over 60 s | Both followers needed a snapshot, which was paced to protect live traffic although the shard could commit nothing | Old entries and snapshots for a voter are limited by the window only while the shard lacks a caught-up quorum |
| 1210450, d54a2a3 | An empty replica on a node outside its shard | An append that was delayed by 1.8 s recreated it between the audits of two tables. The leader's removal was already on its way | The audit was wrong. It now waits for quiescence, which excludes such replicas, before each table |

**Tests.** In `CatchUpLivenessTest`, the first case of `restoredReplicaDiscardsReplacedEntriesThatItHasCompacted` and both tests of pacing fail without the fixes.
`erasesAReplicaThatADelayedAppendCreatesAfterItsRemoval` passes without them too.

**Cost.** After the loss of a site during a catch-up, a peer link can queue one window, 4 MiB per loop, at once.
