# A revoked key's transaction committed after the revocation

**Found by** a model tester of combined features (`revoked_key_commits_transaction`). 0.4.0 has it too.

**Symptom.** With one leader paused, `DeleteAccessKey` returned, a read saw the items unchanged, and a transaction of that key then changed them.

**Cause.** A shard confirmed its fence while it coordinated undecided attempts, whose `Prepare` has no map version.

**Fix.** A leader confirms a fence only once its attempts of an older map are decided. That also covers disabling item expiry and enabling the access log. The first version waited for all attempts, so a tester's slow transactions of another key made each resend wait again (`slow_attempts_block_revocation`).

**Test.** `MapFenceTest.confirmsAFenceOnlyAfterTheAttemptsThatPrecedeIt` failed before, and `confirmsAFenceWithoutTheAttemptsOfTheCurrentMap` with the first version.

**Cost.** Under load, each such call takes one transaction's latency longer.

## The wait for other keys

**Symptom.** A slow transaction of any key that preceded the call gave it status 500 until it ended: 25 s with 3 MB over a link of 1 MB/s.

**Fix.** A fence abandons the attempts of older maps as a vote timeout would. Their gateways resend them, which needs a current map with their key.
An attempt with a notice or a delegation, and a recovered one, is still awaited.

**Test.** In `MapFenceTest`, `confirmsAFenceWithoutAnEarlierAttemptOfAValidKey` and `neverCommitsTheSlowTransactionOfARevokedKey` failed before.
`commitsASlowTransactionBetweenContinuousFences` fails if every attempt is abandoned. The tester's script was not run again.

**Cost.** Each fence gives the transactions that are in flight another attempt.

**Open.** To prevent starvation, a fence awaits the successor of a later attempt that another fence has abandoned, so a second revocation can still be late (`confirmsASecondFenceWithoutTheSameSlowTransaction`).
Abandoning only the attempts of revoked keys would need the key in each request, which changes a message.
