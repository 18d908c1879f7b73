# L57: a lagging Java client's first key expired before the documented 20 minutes

**Found by** a model tester of the clients (`key_expires_before_twenty_minutes`).

**Symptom.** With a lag of 285 s, the first call of a new `WoldClient` wrote an item that expired after 979 s. A call after 1,040 s charged again.

**Cause.** The node accepts such a signature, so the client had seen no `Date`. The 20 minutes of [L54](l54-delayed-call-outlasts-key.md) included
the five of that lag, but the manual promises them in addition to it.

**Fix.** `KeyExpiry` adds 25 minutes. No other code computes an expiry time for a key: the examples' items never expire.

**Test.** `LaggingClockTest.keepsAFirstCommitForTwentyMinutesAtTheLargestAcceptedLag` fails without the fix. The script passes with `--quick`, which compares `expires_at`.

**Cost.** The shortest retention grows by five minutes.
