# H51: replies took no detour

**Found by** a model tester of the core (`core/replies_take_no_detour`).

**Symptom.** With four nodes per site and one failed link inside a follower site, a fifth of one node's requests failed for as long as the link did.

**Cause.** A reply takes another path than its request, and only the sender of a request searched for a [detour](h31-failed-link.md).

**Fix.** A suspected first hop of any forwarded message starts the search, and so does a later hop's report.

**Test.** `ReplyDetourTest`, for the first and the last hop, both seen failing without the fix.

**Cost.** After a site's failure, its callers take turns in the search of four detours a second.
