# H22: a snapshot with over 64 MiB of pending votes stopped each leader

- **Found by** a model tester (replication), with `replication/snapshot_of_pending_votes_crashes`.
- **Symptom.** `frameLength=91214594 exceeds maxFrameBytes` on one leader after the other.
- **Cause.** A shard's saved state is one row, and a chunk never split a row.
- **Fix.** A chunk holds at most 512 KiB of one value, and the receiver reassembles the row. The stored format is unchanged.
- **Test**, seen failing: `SnapshotChunkTest`.
- **Cost.** None. Both sides still hold the whole row on the heap, as a checkpoint does.
