# L9: a backup had a client's later write without its earlier one

**Found by.** The manual described it, and a model tester showed it: `operator/known_l9_backup_reorders_writes`.

**Symptom.** 26 items lacked their confirmed predecessors in a backup of 4,096 shards.

**Cause.** Shards cut their logs at different times, and a client carries no epoch from one write to the next.

**Fix.** Shard 0 opens last, and that commit is the snapshot's instant. A write that reaches an open shard without a cut waits in
`CutBarrier` for a confirmed answer from shard 0, and the shard cuts first if the instant has passed. An attempt also takes the
epoch of its `Begin`. The simulator's checker now keeps the real times of committed writes.

**Overlapping writes.** A write could get a delayed "not yet" from shard 0, or have an unreported vote before the cut. A reader then missed it after seeing an
excluded write. Reads now wait in the barrier too, and count every vote before the cut as disclosed. `SnapshotTest.excludesAnOverlappingWrite...` and
`showsAnIncludedTransactionWithAnUnreportedVote...` fail without that. `SnapshotModel` has no readers, so it does not cover these two rules.

**Rejected.** On paper: refusing writes from the first cut to the last stops the cluster whenever the creating node fails.

**Test.** The two `SnapshotTest.excludes...StartsAfterAnExcludedOneWasConfirmed` tests, which fail under the mutations
`SNAPSHOT_CUT_BARRIER` and `SNAPSHOT_EPOCH_OF_BEGIN`, and two new rules in `SnapshotModel`.

**Cost.** While a snapshot is created, a write or a pass of a read takes one or two more round trips. If shard 0 is unavailable just then, they wait
up to 4 s and the backup fails.
