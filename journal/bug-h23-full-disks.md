# H23: a disk filled and never recovered, and two full sites stopped reads (partly fixed)

**Found by** model testers (storage, leads).

| script | cause | fix |
| --- | --- | --- |
| `storage/snapshot_disk_deadlock` | Snapshots ignored the reserve, replaced rows waited 60 s for a checkpoint, and a waiting chunk blocked that checkpoint. A start wrote a manifest before it deleted orphan files | Chunks wait at half of the reserve, outside the task barrier, and an abort deletes their file at once. A full node checkpoints deleted ranges after 1 s, and merges at 10% deleted. A start deletes orphans first if its manifest is known to be durable |
| `leads/quarantine_fills_disk` | `damaged/` was never deleted | `QuarantineCleaner` deletes it once the disk is full and each of the node's shards has a leader |
| `storage/two_full_sites_stop_reads` | Admission checked only the leader's disk | Acknowledgements carry a flag, and a leader refuses writes if every reachable quorum includes a full disk |
| `storage/large_partition_never_compacted` | A merge's estimated output included its garbage, and could use only half of the free space | The estimate omits the sampled garbage, and a full node's merge may use all but a quarter of the reserve |

**Tests.** `LowSpaceTest` and `FullFollowerTest` were seen failing without the fixes. `QuarantineCleanerTest` covers the condition for the deletion.

**Cost.** Writes get 503 as soon as two sites are full, or one is full and one is down. Before, they continued until the reserves were gone.

**Open**, each with an expected-failure test:

- A merge writes one file, so it needs space for all live rows of its partition. A fix needs merges by key range; there was no time to try it.
- A single full follower keeps writing entries into its reserve. Letting it drop them was considered and rejected: it cannot know whether a
  quorum needs it, and elections, unfinished commits and `AddNode` must still commit. The leader would have to withhold them.
- A full cluster refuses `DeleteItem` like any write. No fix was tried.
- Only the token's shard checks its quorum's space, so votes can fill two replicas of a participant (`check-storage/full_participants_stop_reads`). No fix was tried.

**Regression**, found by a model tester who checked this fix (`small_snapshot_waits_with_free_space`). Below half of the reserve every snapshot
waited, even one of a few kilobytes with 200 MiB free, so reads stopped once another site was down. Now a snapshot of up to 1/256 of the free space
is installed; the share is small because many shards can each take one. `SnapshotChunkTest.installsASmallSnapshotBelowHalfOfTheReserve` was seen
failing without the change. A larger snapshot still waits, even if it would replace more rows, and its shard serves neither reads nor writes while
another site is down.
