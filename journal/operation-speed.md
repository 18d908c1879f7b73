# The slowest operations

**Problem.** [The table of operations](measurements.md) had four suspicious entries: a small `Scan` at half the rate of 0.1.0, refused
large writes, a `DescribeTable` of 320 ms, and large deletions that were faster than any write of that size can be.

Exploratory figures are single runs on six cores that the nodes and the generator shared.

| entry | cause | change | its own gain, exploratory |
| --- | --- | --- | --- |
| Small `Scan` | Each page took two passes and reserved 3 MB, so under 80 ran at a time on a leader with 12 GiB | A page that its first shard fills is a plain read of that shard (407f85a) | From 0.49 to 0.90 of the rate of `Query` in the same run |
| Large writes | `wold_refusals_total` named `write_memory`, and with a shared disk also `checkpoint_backlog`. A sweep skips marks younger than 200 ms, so a write of 50 ms held its budget for 250 ms | Above a quarter of the large budget, sweeps visit all marks (4220ce1) | With 3 GiB: `UpdateItem` 4,330 to 7,210/s, `BatchWriteItem` 195 to 325/s, `TransactWriteItems` 128 to 160/s |
| `DescribeTable` | The benchmark had just emptied the table, so the sample of its size crossed every shard. On a full table the old code has a p50 of 62 ms too | The sample overlaps the refresh of the catalog, and concurrent requests share it | See the p99 below |
| `DeleteItem` | The table was empty after 50 ms | Each deletion follows the `PutItem` of a new item, and requires that it exists | |

The guess that large writes had a CPU hot spot was wrong. Their profile is flat: sockets take 11 to 13%, SHA-256 up to 9%, and no single
copy over 2%. During `UpdateItem`, the compactor's garbage sampling took 9%.

A page that does not end in its first shard now reads that shard twice. In a full scan, that happens at most once for each shard.

## Against 388258d

Three alternating runs on 12 cores, with the newer generator for both commits ([command](measurements.md#operations-of-4220ce1)). The older commit
ran only these rows, so it had written less before them. The vCPUs waited 34, 4 and 5 s during its runs of about 70 s, and 84, 50 and 91 s during the newer one's of about 140 s.

| per second | 388258d | 4220ce1 |
| --- | --- | --- |
| Small `GetItem`, as a control | 265,000, 360,000, 330,000 | 346,000, 414,000, 355,000 |
| Small `Scan` | 34,100, 37,400, 35,800 | 92,300, 97,200, 87,800 |
| its CPU µs | 198, 179, 188 | 100, 88, 102 |
| Large `UpdateItem` | 16,600, 17,500, 17,500 | 26,000, 25,900, **15,800** |
| Large `BatchWriteItem` | 671, 732, 713 | 817, 754, **592** |
| Large `TransactWriteItems` | 531, 529, 535 | 609, 576, 533 |
| Refusals of these three, in all | 1,347, 3,177, 2,501 | 907, 26, 61 |
| `DescribeTable`, p99 in ms | 168, 228, 226 | 120, 122, 130 |

Batches and transactions of large items gained little or nothing here. They now use 7 to 8 of the 12 cores, at the same CPU time per item as `PutItem`.
