# H67: snapshots copied write buffers to the heap without a limit

**Found by** a review, and confirmed by reading the code. No run on real nodes tried to exhaust the heap.

**Cause.** An open snapshot holds a copy of its shard's buffered rows. The write buffers can be half as large as the heap, each loop could
open 16 snapshots, and each follower's snapshot has its own copy, which outlives checkpoints.

**Fix.** `SnapshotBudget` counts the node's copies. While they exceed a quarter of the write buffers, a snapshot that would copy over 1 MB stays
in the queue, and others pass it. One shard's copy is limited only by the write buffers, as before.

**Tests.** `FullFollowerTest.defersASnapshotUntilTheLeaderHasMemoryForIt` was seen failing without the leader's check.
`SnapshotChunkTest.limitsTheCopiesOfWriteBuffersAcrossLoops` covers the accounting.

**Cost.** The snapshot of a busy shard can wait until another has ended, or until a checkpoint has emptied its buffers.
