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

**Regression**, found by a model tester who checked this fix (`small_snapshot_waits_with_free_space`). Below half of the reserve every snapshot
waited, even one of a few kilobytes with 200 MiB free, so reads stopped once another site was down. Now a snapshot of up to 1/256 of the free space
is installed; the share is small because many shards can each take one. `SnapshotChunkTest.installsASmallSnapshotBelowHalfOfTheReserve` was seen
failing without the change.

## The remaining cases

| case | fix | test, seen failing without it |
| --- | --- | --- |
| A full follower wrote entries down to 0 bytes | Its leader pauses it while the current voters with space are a quorum. Rejections carry the disk flags too | `FullFollowerTest.stopsWritingToAFullFollowerThatNoQuorumNeeds` |
| Votes filled a participant (`check-storage/full_participants_stop_reads`) | It answers `SpaceRefusal`. The coordinator abandons the attempt, and refuses that shard's transactions for 2 s | `FullDiskTest.refusesTransactionWhileTwoReplicasOfAParticipantAreFull` |
| A full cluster refused `DeleteItem` | Deletions may use half of the reserve | `FullDiskTest.deletesItemWhileEveryDiskIsFull` |
| A merge needed space for all live rows | It ends at the free space, hides the merged keys in its inputs, and punches holes once no reader has the old version | `LowSpaceTest`, two tests; `PartialCompactionTest` |
| Each snapshot had its own 1/256 of the free space, which was too little for one and unbounded for many | One floor for the node, at 12% of the reserve | `LowSpaceTest`, two tests |
| Just above the reserve no merge fitted, and the backlog stopped checkpoints | A merge takes the files that fit, and may use the reserve at a backlog | `LowSpaceTest.completesCheckpointsWithFreeSpaceJustAboveTheReserve` |
| Log segments were never deleted | Spares are, below half of the reserve | `LowSpaceTest.deletesSpareLogSegmentsWhileTheReserveIsHalfUsed` |
| A start needed space, so `QuarantineCleaner` never ran on a full disk | `StartupReserve` | `StartupReserveTest` |

Pausing alone would have kept a follower full, since it would never receive a table's deletion. So it gets the entries through the last deletion, or a
snapshot once half of its reserve is used. A run on real nodes filled one follower, started it with no free byte, deleted the table, stopped the leaders'
site, and damaged the follower's full disk. Its first run failed, because only a start wrote the startup reserve again; the second passed.

The free space that the simulator's `Space.LOW` reports is a parameter, 0 by default, because its share of the reserve matters.

**Cost.** A full follower falls behind at once, and not after 512 MiB, so a site's failure then waits for its catch-up. While a paused follower lacks deletions and
half of its reserve, each shard tries a snapshot every 30 s. Each node has 8 MiB less space.

## Regression: a paused follower stopped reads

**Found by** a model tester (storage): `paused_follower_stops_reads`. A follower with 55 MiB free missed 3 MB, and every read timed out once another site was down.

**Cause.** Below 12% of the reserve it dropped every large catch-up append, because it did not know the size of the backlog.

**Fix.** An append states that size, and the follower accepts up to a quarter of its space above 2% of the reserve. The script passes, and the three accepting cases of
`FullFollowerTest.catchesUpOnlyIfTheBacklogFits` failed before. It costs one byte per append.

## The last megabytes

| case | fix | test, seen failing without it |
| --- | --- | --- |
| A snapshot left 12% of the reserve, even if a quorum needed it | Its chunks say so, and it then leaves 2% | `LowSpaceTest.installsASmallSnapshotBelowTheMinimumReserve` |
| A backlog of overwrites did not fit, and the leader never tried the smaller snapshot | It does after 10 s without progress, and then every 30 s | `FullFollowerTest.sendsASnapshotIfTheBacklogDoesNotFit` |
| Clock entries filled a log without a free byte | They stop in the last segment, except for one after any other entry | `FullDiskTest.appendsNoClockEntryInTheLastLogSegment` |

On real nodes, a follower with 25 MiB free missed 50 MB of overwrites. All reads failed without another site before the fix, and succeeded after it. With no free byte at two sites, reads
continued for the 20 minutes of a run, and the sampled node wrote no frame after 195 s. The four original scripts and `paused_follower_stops_reads` pass.

**Cost.** While clock entries are stopped, ledger records do not expire, and a restart of every node sets cluster time back to the last entry, as after an outage of the metadata group.

## Regression: a queued backlog became a snapshot

**Found by** a model tester (replication): `queued_backlog_becomes_snapshot`. A follower with 100 MiB free missed 50 MB, another site failed, and the link had 16 Mbit/s.
Three of eight shards never caught up, and their reads timed out.

**Cause.** The leader took 10 s without progress for a dropped backlog, although the shard only waited for the shared window. The snapshot did not fit, and its start
discarded the log that did.

**Fix.** A follower answers a dropped append with `BacklogRefusal`, and only that message starts such a snapshot. The leader retains a complete backlog during any
snapshot, including one for missed deletions, and returns to the log if the snapshot fails.

**Tests,** both seen failing without the fix: `SlowLinkTest.sendsNoSnapshotWhileTheBacklogOfAFullFollowerIsQueued` and `BacklogRefusalTest`. The script passed in
2 of 2 runs, without a snapshot. `paused_follower_stops_reads` and the run with 25 MiB free still pass.

**Cost.** One small message per dropped append. The other members keep the backlog until the snapshot is installed, within the usual limits of the spilled log.

## A snapshot that is larger than the free space

**Symptom.** A follower had a shard of 380 MiB and 150 MiB free, and missed 30 MiB that no log still had. Once another site was down, no read succeeded in 120 s (`full_disk_snapshot`).

**Cause.** A snapshot needed space beside the rows that it replaces.

**Fix.** If a second copy would not fit, the follower compares the snapshot with its own rows, and writes only the differences, as the newest file of the live store version (`SnapshotDelta`). The old rows stay valid until one manifest
adds that file, so no copy of a commit is given up. It needs a store without buffered rows, and is aborted by any write to it. Replicas divide stream records into different rows, so the first new row can repeat records; readers of both releases skip them.
The script now reads after 6 s, and finds every item and stream record.

**Tests,** which fail without the delta: `LowSpaceTest.replacesAShardThatIsLargerThanTheFreeSpace`, formerly an expected failure, `SnapshotDeltaTest` and `FullDiskCatchUpTest`.

**Cost.** The whole snapshot is still sent, the follower reads its own rows once, and the install empties the row cache of its loop. No format or message has changed.

**Open.** The changed rows themselves need space (`LowSpaceTest.replacesAShardWhoseChangedRowsExceedTheFreeSpace`, expected to fail). Only giving up the old rows first would avoid that. The follower
is needed only once another site is down, and erasing it then leaves one copy of each commit.
