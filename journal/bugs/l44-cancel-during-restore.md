# L44: `transaction cancel` wrote into a table that was being restored

**Found by** the model tester of the operator's tools (`operator/cancel_writes_into_restore`).

**Symptom.** A paid order was reported as revoked, and the restore then failed on a duplicate key.

**Cause.** The command took every table with the key `idempotency_key`, including the staging table of L7's fix.

**Fix.** It fails for a staging table, in the pass that only reads. Skipping that table would still report the paid order as revoked.

**Test.** `TransactionCommandClusterTest.refusesKeyWhileIdempotencyTableIsRestored`.

**Cost.** During such a restore, an id needs `--token` or `--idempotency-table`.
