# H81: a large decline stayed `Unresolved` on a slow link or behind a proxy

**Found by** a model's review, and confirmed on a real cluster.

**Symptom.** With one or eight returned items of 300 KB, every `writeTransaction` returned `Unresolved` through a proxy that limited uploads to 1 Mbit/s,
or answered 413 above 100 KB. Without the limits it returned `Declined`.

**Cause.** The `PutItem` of a decline contains the returned items. The client omitted them only after a node had refused that request ([H77](h77-large-decline.md)).
It treated a proxy's 413, which has no error code, as a truncated response.

**Fix.** Every 413 is an invalid request, also for the transaction itself. Items that certainly exceed 400 KB are never uploaded. Items of over 16 KB
are omitted from a resend in the second half of the deadline, whatever made the earlier requests fail.

**Test.** Five cases of `LargeDeclineTest` fail without the fix. On the real cluster, every call returns `Declined`.

**Cost.** After an outage of half the deadline, a repeated `Declined` can lack items of over 16 KB. The first one has them.
The deadline must leave time for a resend after one request timeout, as the default does.

**Numbers,** found by a model tester of the fixes for H81 and H82 (`numeric_decline_unresolved`). A returned set of 15,000 numbers, 330 KB of JSON, stayed
`Unresolved` at 1 Mbit/s. The 16 KB threshold was compared with the lower bound of the stored size, which counts a number as 1 byte. It is now compared with
an estimate of the JSON size, which also covers type tags, Base64, UTF-8 and control characters. The three cases of
`LargeDeclineTest.omitsItemsWhoseJsonExceedsTheirStoredSize` fail without the fix, and the script passes. The cost above now starts at 16 KB of JSON.
