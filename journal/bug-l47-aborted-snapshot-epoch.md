# L47: a snapshot held part of a transaction

**Found by** the simulator, with seed 2,028,329 on commit 190f3ea.

**Cause.** A coordinator's lease ended, and it appended an abort that a failover later undid. Meanwhile it resolved a transaction without the
epoch, so one participant included its write while the other had excluded it.

**Fix.** An abort keeps the epoch of the entries after the cut. An abort before the cut counts as the cut.

**Test.** `SnapshotTest.excludesATransactionAfterItsCoordinatorsLeaseHasEnded`. The seed passes on that commit with only this change.

**Not examined.** A deposed leader that also opens the next snapshot reports no epoch again.

**Cost.** None.
