# A revoked key's transaction committed after the revocation

**Found by** a model tester of combined features (`revoked_key_commits_transaction`). 0.4.0 has it too.

**Symptom.** With one leader paused, `DeleteAccessKey` returned, a read saw the items unchanged, and a transaction of that key then changed them.

**Cause.** A shard confirmed its fence while it coordinated undecided attempts, whose `Prepare` has no map version.

**Fix.** A leader confirms a fence only once its attempts of an older map are decided. That also covers disabling item expiry and enabling the access log. The first version waited for all attempts, so a tester's slow transactions of another key made each resend wait again (`slow_attempts_block_revocation`).

**Test.** `MapFenceTest.confirmsAFenceOnlyAfterTheAttemptsThatPrecedeIt` failed before, and `confirmsAFenceWithoutTheAttemptsOfTheCurrentMap` with the first version.

**Cost.** Under load, each such call takes one transaction's latency longer.

**Open.** A slow transaction of any key that precedes the call gives it status 500 until that one ends, so `slow_attempts_block_revocation` still fails. The key is removed from the map at once. Abandoning such attempts instead has not been tried. `confirmsAFenceWithoutAnEarlierAttemptOfAValidKey` is expected to fail.
