# PynamoDB 5 could not update a versioned item in a new table

**Found by** a model's reading of its source. PynamoDB was not run.

**Cause.** It sends no invocation id, and `IdempotencyRequired` refused its `ADD` to the version, although the condition on the old version fails in a repetition.

**Fix.** `VersionCheck` accepts any update that increments by 1 an attribute which its condition requires to equal a number or to be absent.

**Rejected.** Any condition that the update falsifies. Another writer can return a balance or a status to the checked value, and the retry would then debit again.

**Test.** `TableOptionsTest.acceptsAnUpdateWithoutAnIdThatChecksAndIncrementsAVersion` failed before.

**Limit.** The retry of an applied update gets `ConditionalCheckFailedException`, as in DynamoDB. An application that lowers or removes its version attribute loses the protection.
