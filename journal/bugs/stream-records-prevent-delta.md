# A full follower never tried a delta if most of its shard was stream records

**Found by** a model tester who checked the fix of H23 (recovery).

**Symptom.** A follower had 2 MiB of items, 140 MiB of stream records and 200 MiB free, and missed 1 MiB that no log still had. Once another site was down, no read succeeded in 130 s.

**Cause.** The follower chose a delta only if a second copy of its own rows would not fit. That estimate omits stream records and the growth of the shard, so every attempt was a whole snapshot, and stalled.

**Fix.** Once a snapshot of a shard has lacked space, the next one is a delta, whatever the estimate. If that stalls too, the two kinds alternate.

**Test.** `SnapshotDeltaTest.writesADeltaAfterAWholeSnapshotLackedSpace`, with stream records and with growth. Both cases failed without the fix. The tester's script now reads after 1 s.

**Cost.** Such a follower catches up only after one whole snapshot has stalled, about 10 s later. No format has changed.
