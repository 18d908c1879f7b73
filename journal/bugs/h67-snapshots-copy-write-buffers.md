# H67: snapshots copied write buffers to the heap without a limit

**Found by** a review, and shown by a model tester (storage): `shard_moves_exhaust_heap` ended a leader with `OutOfMemoryError` in 2 of 4 runs.

**Cause.** An open snapshot holds a copy of its shard's buffered rows. The write buffers can be half as large as the heap, each loop could
open 16 snapshots, and each follower's snapshot has its own copy, which outlives checkpoints.

**Fix.** `SnapshotBudget` counts the node's copies. While they exceed a quarter of the write buffers, a snapshot that would copy over 1 MB stays
in the queue, and others pass it. One shard's copy is limited only by the write buffers, as before.

**Tests.** `FullFollowerTest.defersASnapshotUntilTheLeaderHasMemoryForIt` was seen failing without the leader's check.
`SnapshotChunkTest.limitsTheCopiesOfWriteBuffersAcrossLoops` fails without the limit, its sharing between loops or the release of a copy. The script passed 6 of 6 runs.

**Cost.** The snapshot of a busy shard can wait until another has ended, or until a checkpoint has emptied its buffers.
