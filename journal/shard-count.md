# The default shard count

## Problem

With 1,024 shards on a few loops, a shard gets about one entry per iteration. Each then pays for an append header, an acknowledgement
and the cache misses of a cold shard.

## Measurement

Commit 7f39cdd, three nodes of two loops on four cores, 28,000/s, one run each while other cores were busy:

| shards per loop | CPU µs at a, b, c | p50, p99 ms |
| --- | --- | --- |
| 204, as with 1,024 on five loops | 54.8, 25.8, 26.3 | 72, 242 |
| 24, as with 120 | 48.6, 25.0, 24.8 | 67, 173 |

That agrees with the earlier 62 against 70 µs on the leader ([cpu-per-transaction.md](cpu-per-transaction.md)).

## Decision

The commands choose 120 shards for every four nodes of the largest site, at most 1,024. A site can then grow tenfold and still have three shards per
node. The cost is larger shards, and so longer moves. A cluster file without `shards` still means 1,024, because existing clusters rely on that.
Splitting shards would remove the trade-off, and was not built.
