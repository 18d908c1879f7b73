# H15: an interrupted restore could not resume

**Found by.** A model tester of the operator's tools: `operator/restore_resume_throttled` and
`operator/restore_resume_after_partial_cleanup`.

**Symptom.** Every resume failed, with a throttling error or with "already exists".

**Cause.** A resume had each loaded item returned for comparison, which filled the ledger's budget, and throttling was fatal. A
target whose state table was already deleted looked like a foreign table.

**Fix.** A batch's marker shows that it is loaded, so no item is returned, and throttling is retried. Every state table records
the identity of all targets before they are published, so any remaining one proves that only the cleanup is left.

**Test.** `RestoreInterruptionTest.resumesWhileTheLedgerHasNoRoomForReturnedItems` and `resumesAfterAnInterruptionAtEachStep`;
both fail with the old tool.

**Cost.** None beyond the markers.
