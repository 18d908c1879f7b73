# H81: a large decline stayed `Unresolved` on a slow link or behind a proxy

**Found by** a model's review, and confirmed on a real cluster.

**Symptom.** With one or eight returned items of 300 KB, every `writeTransaction` returned `Unresolved` through a proxy that limited uploads to 1 Mbit/s,
or answered 413 above 100 KB. Without the limits it returned `Declined`.

**Cause.** The `PutItem` of a decline contains the returned items. The client omitted them only after a node had refused that request ([H77](bug-h77-large-decline.md)).
It treated a proxy's 413, which has no error code, as a truncated response.

**Fix.** Every 413 is an invalid request, also for the transaction itself. Items that certainly exceed 400 KB are never uploaded. Items of over 16 KB
are omitted from a resend in the second half of the deadline, whatever made the earlier requests fail.

**Test.** Five cases of `LargeDeclineTest` fail without the fix. On the real cluster, every call returns `Declined`.

**Cost.** After an outage of half the deadline, a repeated `Declined` can lack items of over 16 KB. The first one has them.
The deadline must leave time for a resend after one request timeout, as the default does.
