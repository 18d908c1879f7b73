# A recovery deleted the rows that survived on the parent of a split

**Found by** a model tester of the operator's tools (`recovery_deletes_surviving_rows`).

**Symptom.** The only surviving replica of a shard preceded its split. The recovery restarted the child empty, and deleted the child's rows from that replica.

**Cause.** The plan judged each shard alone, and the reset repeated every finished split with an empty batch.

**Fix.** The plan returns each split whose rows the parent's source still has to `PUBLISHED`, and the parent copies them again, also for children of children.
A parent discarded all rows above its range, which after a reset could include those of a second, unfinished split. It now discards only from the start of its finished splits.

**Test.** `RestoredImageTest.copiesTheSurvivingRowsOfAParentToItsDescendants`. `DisasterRecoveryTest.returnsOnlyOnceNoSplitIsPublished` fails if the command does not wait for the copies.

**Cost.** The recovery lasts until the copies have ended. The map command `ReopenSplits` needs cluster version 5, so the fix needs `finalize`.
