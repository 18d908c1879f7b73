# A retry under a rotated access key applied twice

**Found by** a model tester of the clients (`key_rotation_repeats_debit`). 0.4.0 has it too.

**Symptom.** boto3 with `credential_process` signed the retry of an `UpdateItem` with a new key, and debited twice, also with `InvocationIdRequired`.

**Cause.** The ledger key of a plain write, and the id of a call that changes the map, included the access key.

**Fix.** Each request also carries a digest without the key, in a trailing field that 0.4.0 ignores. Leaders look up both, and record the new one from cluster version 5. Sending it only from version 5 was rejected: a gateway and a leader that have not yet learned of the finalization would miss a record under it.

**Test.** `RotatedKeyResendTest` failed before. Its test of the finalization fails with the mutation `WRITE_IS_FOUND_UNDER_BOTH_DIGESTS`.

**Cost.** One more SHA-256, 16 bytes and up to three ledger lookups for each plain write with an id. Equal writes of two keys that share an invocation id now count as one call.
