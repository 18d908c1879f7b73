# Leads on threads and scale

A review listed these without reproducing them. Each test was seen failing without its fix.

| lead | verdict | fix | test |
| --- | --- | --- | --- |
| 8: no watchdog for link and disk threads | Confirmed for link threads: a node process with a blocked one kept running. Blocked disk threads already cause a failover | The watchdog covers link threads, which also ends the growth of their queues after 10 s | `LinkWatchdogTest` |
| 9: the log thread inherits the niceness of checkpoints | Confirmed | All storage threads start with the node, and never end | `ThreadPriorityTest` |
| 11: a thread for each dial while DNS hangs | Confirmed with a blocking lookup function | The dials of one address share a lookup | `AddressResolverTest` |
| 12: watermark traffic at the leader of shard 0 | Confirmed by reading; not measured | Above 8,192 shards, leaders report directly to the nodes that wait. With hundreds of nodes that is slower, and more transactions need a Finalize | `WatermarkScaleTest` |
| 13: a shuffled placement exceeds the item limit | Confirmed for five replicas: compiling the write threw, and keys were refused | The map is exempt from the item limit, and its own limits omit the placement | `LargeMapTest` |
| 14: watermarks stop at index 2^40 or term 2^19 | No bug, by reading: `isCommitted` then returns false, and the leader's reply answers the request | None | None |
| 15: a Scan page reads every shard | Confirmed on three nodes with 65,534 shards: 10 of 10 pages got 503 | A page covers at most 4,096 shards, and ends at a generated key. The size estimate of `DescribeTable` still reads them all, and can be missing. Pages [still time out](bugs/h53-scan-with-many-shards.md) on such small nodes | `SparseScanTest` |
