# A superseded restore left an empty staging table

**Found by** a model tester of the fixes (`paused_restore_leaves_staging_table`).

**Symptom.** A restore paused before its `CreateTable`, and another run completed. The first then left `NAME.restoring-ID` behind. For an idempotency table, `wold transaction` took that for a running restore.

**Cause.** Recording the new table failed, since the state was deleted, and that error skipped the cleanup.

**Fix.** The run deletes its new table if the state no longer exists.

**Test.** `RestoreInterruptionTest.deletesAStagingTableThatItCreatedAfterAnotherRunHasCompleted` failed before.

**Cost.** None.
