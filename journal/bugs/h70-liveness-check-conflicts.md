# H70: the simulator's last writes conflicted with each other

**Found by** the simulator, with seeds 2,270,804 and 2,277,645 on commit 0503bee.

**Symptom.** No call returned a commit for 60 s, although every shard served.

**Cause.** The check's. With leaders in two sites, a round trip of 153 ms and small memory limits, an attempt took longer than the request timeout of 1 s. The check then
started a new token on the same items, and never asked for the outcome of the previous one. A client must resend its token.

**Fix.** It resends a token until that has an outcome. It still requires a commit from each site within 60 s. With that patch, both seeds pass on 0503bee.

**Test.** `LivenessCheckTest.startsNoTokenThatConflictsWithItsUndecidedOne` fails without the fix.

**Cost.** None in the product.
