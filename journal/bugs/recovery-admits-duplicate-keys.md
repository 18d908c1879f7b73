# After a recovery, a unique index accepted duplicates and failed

**Found by** a model tester for the core (`recovery_admits_duplicate_keys`). 0.4.0 has it too.

**Symptom.** `cluster recover` lost no commit, but 19 of 20 puts with another member's email then succeeded. The index became `CREATION_FAILED`, and enforced nothing from then on.

**Cause.** The recovery rebuilds each global index as if it were new, and a new index enforces only the keys that its backfill has reached.

**Fix.** From cluster version 5, the map marks a rebuilt unique index that was active. Until its backfill ends, gateways refuse writes that may take a key, with status 503 after a lookup in the ledger. That covers a second recovery and a later undeletion. Making the command wait was rejected: clients that keep retrying write as soon as the shards serve.

A tester of the fix still stored duplicates, with writes that a gateway had compiled for the old index (`partial_recovery_admits_duplicates`). A shard that has dropped that index now gives a write that takes one of its keys no outcome, in every cluster version.

**Test.** `UniqueIndexRecoveryTest` failed before.

**Cost.** Such writes are refused for the duration of the backfill, also if they keep their item's key. Deletions and updates of other attributes continue.
