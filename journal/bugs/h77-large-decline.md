# H77: a decline whose returned items exceeded one request never got an outcome

**Found by** a model tester of the clients (`large_decline_never_resolves`).

**Symptom.** With eight returned items of 390 KB of control characters, every `writeTransaction` threw status 413 instead of returning `Declined`.

**Cause.** The `PutItem` of the decline had over 16 MB of JSON. The client repeated it without the items only after a `ValidationException`.

**Fix.** `RequestEntityTooLargeException` counts as an invalid request too. The same check makes an oversized transaction read its key's outcome before it throws.

**Test.** `WoldClientClusterTest.recordsADeclineWhoseReturnedItemsExceedOneRequest` fails without the fix. The script passes.

**Cost.** An oversized transaction costs one more `GetItem`.
