# L47: a snapshot held part of a transaction

**Found by** the simulator, with seed 2,028,329 on commit 190f3ea.

**Cause.** A coordinator's lease ended, and it appended an abort that a failover later undid. Meanwhile it resolved a transaction without the
epoch, so one participant included its write while the other had excluded it.

**Fix.** An abort keeps the epoch of the entries after the cut. An abort before the cut counts as the cut.

**Test.** `SnapshotTest.excludesATransactionAfterItsCoordinatorsLeaseHasEnded`. The seed passes on that commit with only this change.

**Cost.** None.

## A second snapshot

**Found by** a review. A leader that opens the next snapshot stops reporting the previous epoch. That is safe only if the previous snapshot is closed on every shard.

**Cause.** `CreateSnapshot` checked that with one answer from each shard. A snapshot could open between two answers, and be released on the shard that answered last. The second
snapshot then took that shard, and the first one's next renewal failed. A torn snapshot follows by reading; it was not reproduced.

**Fix.** If the answers differ in their epochs, the gateway asks again, with confirmed leaders.

**Test.** `SnapshotTest.opensNoSnapshotOnStatesFromBeforeThePreviousOne` failed before.

**Cost.** One more round after a snapshot that did not open on every shard.
