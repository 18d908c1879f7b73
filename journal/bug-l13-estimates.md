# L13: inexact sizes, capacity and expiry (partly fixed)

**Found by.** The manual.

**Fixed.** An unconditional `PutItem`, `DeleteItem` or batch write did not count the replaced item in `ConsumedCapacity`, because
it did not read it. With `ReturnConsumedCapacity` its program now does, by a flag outside its digest.
`ConsumedCapacityTest.countsItemThatUnconditionalWriteReplaces` failed without that. The cost is one read, from the disk if the item is not cached.

**Open.** Each has a test that is expected to fail. The designs were considered, and none was built.

| symptom | cause | what a fix needs |
| --- | --- | --- |
| A transaction counts 2 units for an update, delete or check, and only the new item of a put | Votes carry no sizes | Sizes in each yes vote, its reports and the ledger entry of a commit, which now takes no bytes. A read by the gateway would race with writers, and differ in a replay |
| `ItemCount` and `TableSizeBytes` are far off for a few large partitions | They extrapolate the first 1,000 rows | Counters, for which every write must read its old item; or a background scan of every table |
| Expiry lags by up to 14 hours | A pass reads 5,000 unexpired items per second and loop | An index by expiry time |
