# L30: a superseded restore undid confirmed deletions

**Found by.** A model tester of the operator's tools: `operator/restore_resurrects_deleted_items`.

**Symptom.** A paused restore continued after another run had completed it, and 50 deleted items existed again.

**Cause.** Its puts required only that the item was absent, and addressed the table by name.

**Fix.** Each batch commits together with a marker in the state table, so it applies once for all runs. Items go to a staging
table whose random name is never used again, so a late request reaches no later table either. That also closes the lead that a
restore misses a recreated target.

**Rejected.** On paper: a condition check on an owner item makes all transactions conflict, and relying on the state table's
deletion alone misses a transaction that has already voted there.

**Test.** `RestoreInterruptionTest.supersededRestoreDoesNotUndoADeletion` and
`abandonedRestoreWritesNothingToALaterTableOfItsName`; both fail with the old tool. The script pauses the restore once the target
has items, which is now after its end, so it was rerun as a copy that watches the staging table.

**Cost.** 99 items per transaction instead of 100, and one more write, usually on another shard. Two equal items in an export are
now an error.
