# A revoked key's transaction committed after the revocation

**Found by** a model tester of combined features (`revoked_key_commits_transaction`). 0.4.0 has it too.

**Symptom.** With one leader paused, `DeleteAccessKey` returned, a read saw the items unchanged, and a transaction of that key then changed them.

**Cause.** A shard confirmed its fence while it coordinated undecided attempts, whose `Prepare` has no map version.

**Fix.** A leader confirms a fence only once its earlier attempts are decided. That also covers disabling item expiry and enabling the access log.

**Test.** `MapFenceTest.confirmsAFenceOnlyAfterTheAttemptsThatPrecedeIt` failed before.

**Cost.** Under load, each such call takes one transaction's latency longer.
