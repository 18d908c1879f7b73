# L49: a Java client with a lagging wall clock applied one key several times

**Found by** a model tester of the clients (`clients/lagging_client_pays_twice`).

**Symptom.** With a lag of 15 minutes and a `keyExpiry` ten minutes ahead, ten calls with one key debited six times in 45 s.

**Cause.** The minimum expiry came from the client's wall clock, while the SDK corrects only its signing time. The item was written expired,
and since [L27](l27-key-outcome.md) no token covers a key.

**Fix.** `ClusterClock` follows the latest `Date` of any response. Before each attempt, `KeyExpiry` raises the expiry to 15 minutes after that clock: ten, and the
five by which an accepted signature can lag. A changed item gets a new token. Declines use the same time.

**Test.** Both cases of `LaggingClockTest` fail without the fix. The script passes.

**Cost.** The shortest retention grows by five to six minutes. After an answer from a node whose clock is ahead, that client's items stay longer by as much.
