# L54: a repeated call that was delayed past its key's expiry paid twice

**Found by** a model tester of the clients (`clients/delayed_key_resend_pays_twice`).

**Symptom.** With a `keyExpiry` ten minutes ahead, a call that was repeated after 580 s and delayed by 60 s debited again.

**Cause.** The minimum retention had no margin for a delay, unlike [the ledger's](l34-delayed-resend.md).

**Fix.** It includes the five minutes for which a signature is valid.

**Test.** `LaggingClockTest.keepsACommitUntilNoRepeatedCallCanArrive` fails without the fix. The script passes.

**Cost.** Together with [L49](l49-lagging-client-clock.md), an idempotency item stays for at least 20 minutes.
