# L73: The Java client recorded an invalid item key as a decline

**Found by** a model tester of clients, as a lead. A test on real processes confirmed it.

**Symptom.** For an item key of the wrong type, `writeTransaction` returned `Declined` and consumed the idempotency key. The manual says that
invalid requests throw.

**Cause.** The store reports such a key as a cancellation with the reason `ValidationError`, as it does an update that is invalid for the stored item.

**Fix.** The client recognizes the three messages of a key schema mismatch. As for other invalid requests, it returns the idempotency
item's outcome if there is one, and otherwise throws. The store is unchanged: the cancellation remains the token's outcome (L24).

**Test.** `WoldClientClusterTest.throwsForInvalidItemKeyWithoutConsumingIdempotencyKey` fails without the fix, and covers each message.

**Cost.** The client depends on the wording of those messages. Release 0.2.0 returned `Declined` here.
