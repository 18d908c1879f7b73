# L13: inexact sizes, capacity and expiry (partly fixed)

**Found by.** The manual.

**Fixed.** An unconditional `PutItem`, `DeleteItem` or batch write did not count the replaced item in `ConsumedCapacity`, because
it did not read it. With `ReturnConsumedCapacity` its program now does, by a flag outside its digest.
`ConsumedCapacityTest.countsItemThatUnconditionalWriteReplaces` failed without that. The cost is one read, from the disk if the item is not cached.

## Units of a transaction

- **Cause.** Votes carried no sizes, so an update, delete or check counted 2 units.
- **Fix.** With the parameter, each participant stores the units in its vote, and the commit's ledger entry has them. A recovery and a replay therefore report the same.
- **Rejected.** A read by the gateway races with writers. Reading the old items in the evaluation would count those of blind writes against the 4 MB limit, so the parameter would cancel transactions.
- **Tests.** `ConsumedCapacityTest.countsStoredItemOfTransaction` was an expected failure. `TableStatisticsTest` covers the protocol.
- **Cost.** One byte in each vote report. With the parameter, a read for each blind write, and up to two ledger bytes per action if an item exceeds 1 KB.

## `ItemCount` and `TableSizeBytes`

- **Cause.** They extrapolated the first 1,000 rows by partition hash. No sample by hash finds one large partition among many small ones.
- **Fix.** Each shard samples its files by offset and its write buffers by index, and counts a row only if no newer version exists. Shards with many rows get a second, larger sample.
- **Rejected.** Counters make every write read its old item, and a background scan reads everything.
- **Tests.** `AdminApiTest.estimatesSizeOfTableWithOneLargePartition` was an expected failure. `SizeEstimateTest` and `TableStatisticsTest` cover the store and the protocol. On real processes with
  96 shards and 50,000 items, 40,000 of them in one partition, after 30,000 overwrites and 10,000 deletes, six estimates were within 1.4%, and took 0.4 to 0.5 s.
- **Mixed sizes.** A sample by offset rarely meets small items among large ones. With one 100 KB row in 50 to 1,000, the worst of 60 counts was 81% off. Each sample now also takes a
  uniformly drawn block of its section, at one more read, and the worst was 14% off; the worst size went from 2% to 6%. `SizeEstimateTest.countsSmallRowsAmongLargeOnes` allows 20%.
- **Cost.** For a large table, one request and a few disk reads per shard, at most every 10 s for each gateway loop. The sizes are absent while any shard is unavailable.

## Expiry

- **Cause.** A pass read 5,000 unexpired items per second and loop, whatever it found.
- **Partial fix.** While it finds expired items and the loop is under 80% busy, it may read ten times as many, in larger pages.
  `ItemExpiryTest.deletesExpiredItemsOfALargeTableWithinTwoPassIntervals` was an expected failure. So was `deletesExpiredItemsOfALargeTableOnABusyLoop` while the limit was 50%.
- **Cost.** In one run on real processes with 600,000 items, an otherwise idle leader used 6% of a core without expiry, 8% at the low rate and 14% while it found expired items.
  Neither the row rate nor the effect on a loaded cluster was measured.
- **Second partial fix.** A real loop was 75 to 85% busy at a load that it carried without delay, because it batches. It now also scans fast while it lags by at most 4 ms, the limit of other bulk work.
  `deletesExpiredItemsOfALargeTableOnAVeryBusyLoopWithoutDelay` failed before. In one run at 32,000 purchases/s, a leader read about 4,000 rows/s while it was overloaded, and then 23,000 at 83% busy, with 99.9% on time.
- **Open.** A loop that lags more, or a table with very few expired items, keeps the lag that the manual states: `deletesExpiredItemsOfALargeTableOnANearlySaturatedLoop` is expected to fail. A faster scan would take
  the capacity of transactions. An index by expiry time would end the lag, at a second row for each write and a backfill. It was not built.
  Nor was an earliest expiry time for each range of rows in the leader's memory, which would let a pass skip most ranges. Every write would have to update it, and each new leader would need a whole pass first, so the lag would remain.
