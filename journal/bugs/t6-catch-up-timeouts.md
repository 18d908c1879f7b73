# T6: catch-ups that exceeded the simulator's liveness timeout

**Found by** the simulator, in 3 of 78,000 seeds, once the [extra 240 s](t3-t8-loosened-fault-tests.md) were gone. Two later seeds showed further causes.

| seed, commit | symptom | cause | fix |
| --- | --- | --- | --- |
| 1100944, d8a5dba | A restored replica recovered forever | It had applied replaced entries and compacted them. The leader resent from the common position, which the replica rejected as being before its base, so the logs were never compared | The leader probes at the replica's commit position if that contradicts its log. The replica also recognizes a later term before its base, in appends and snapshots |
| 1022593, 3e77b7e | A shard had no leader for over 60 s | Both followers needed a snapshot, which was paced to protect live traffic although the shard could commit nothing | Old entries and snapshots for a voter are limited by the window only while the shard lacks a caught-up quorum |
| 1210450, d54a2a3 | An empty replica on a node outside its shard | An append that was delayed by 1.8 s recreated it between the audits of two tables. The leader's removal was already on its way | The audit was wrong. It now waits for quiescence, which excludes such replicas, before each table |
| 1420400, before 2aad893 | An idle cluster took over 60 s to catch a follower up | Pacing applied without any traffic to protect | It ends once the loop has had no write for 10 s |
| 1423580, bf5f309 | The same without pacing | A follower without memory dropped entries silently. They held the window of all shards until the next heartbeat | It rejects them as soon as it has memory |

**Failed attempts.** Counting reads as traffic kept the loop paced that leads the metadata group. The first version also resent without pacing to a follower
that dropped everything; a member is now paced from each rejection until its next progress.

**Tests.** In `CatchUpLivenessTest`, the first case of `restoredReplicaDiscardsReplacedEntriesThatItHasCompacted` and the five tests of pacing and dropped entries fail without the fixes.
Seed 1100944 passes on its commit with the first fix. The other seeds were not rerun with the final fixes, which change their schedules.
`erasesAReplicaThatADelayedAppendCreatesAfterItsRemoval` passes without them too.

**Cost.** During a catch-up without a quorum or without writes, a peer link can queue one window, 4 MiB per loop, at once.
