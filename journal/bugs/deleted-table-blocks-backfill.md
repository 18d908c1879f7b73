# The backfills of a deleted table stalled those of other tables

**Found by** a model tester of the indexes.

**Symptom.** After a table with eight `CREATING` indexes was deleted, an index of 300 items stayed at 56% until that table was purged.

**Cause.** The backfills of a hidden table stayed in the loop's queue, and each held a slot for 200 ms. A pass over the queue then took over 10 s. By then an entry's leader had stopped recording
its changes, and it refuses the page that restarts the recording.

**Fix.** Hiding a table cancels its backfills, and the controller's poll restarts them after an undeletion. That poll also starts and prolongs the recording on every shard, so a long queue no longer loses it.

**Test.** `BusyBackfillTest.isNotDelayedByTheBackfillsOfDeletedTables` failed before. `endsAlthoughItsPagesAreRarerThanTheExpiryOfRecordedChanges` fails if the poll does not prolong the recording.

**Cost.** Every shard records the changes of its entries for the whole of a backfill, for 5 to 10 s each.

**Script.** `indexes/deleted_table_blocks_backfill`
