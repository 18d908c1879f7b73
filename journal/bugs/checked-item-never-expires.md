# An expired item that was checked continuously was never deleted

**Found by** a model tester, as a lead, and shown in the simulator.

**Symptom.** With 50 condition checks per second, an expired item outlived every scan, in both conflict modes.

**Cause.** The delete met a check's mark. Its conflict reserved a retry slot, but the next delete came only with the next scan, long after that slot.

**Fix.** The delete is retried after the conflict's hint, up to three times. Writes of idempotency items are not, since a later one could meet a newer item with the same values.

**Test.** Both cases of `CheckedItemExpiryTest` failed before.

**Cost.** Such an item delays the rest of its shard's scan by those retries.
