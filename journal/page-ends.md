# Where a page ends

**Problem.** A `Scan` of a table of 130 KB returned 2 of its 8 items and a `LastEvaluatedKey`. Programs that read one page of a small table work on DynamoDB, and missed items here.
Reading the code gave six ways for a page to end early although no client had a write in progress.

| cause | change |
| --- | --- |
| 256 rows were "worth a round trip" | Deleted |
| A shard filled its share of the page | It is collected again with a larger share. Shares are twice the even share, so the page reaches at most half of the parts that fill theirs, and the repetitions are logarithmic |
| The limit counted encoded bytes | It counts item sizes. The store still counts encoded bytes, so a short result is read again with a limit that follows the measured ratio |
| Unapplied deletions removed stored rows | The same larger scan |
| The marks of a reported commit were not yet resolved | A first pass waits for the marks that exist on its arrival |
| A new leader or an eviction failed the second pass | The round is repeated |

`PageEndTest` failed with the old reader: 2 of 8, 10 of 100 and 3 of 117 expected items.

**A growing partition.** [H19](bugs/h19-busy-partition-reads.md) let a scan leave one through an artificial `LastEvaluatedKey`. With a real key, the page must include a row of a later shard.

- Delaying the partition's writers for a whole round was rejected: with distant leaders, a round outlasts the 200 ms for which a writer may wait.
- Chosen: the busy shard is collected last, so only the others must stay unwritten. A full part is validated only up to its last row.
  If even the next row is always written, one more round delays its writers (`BusyRangeReadTest`).

**Measured** on three nodes that shared three cores, with 120 shards and the standard delays, three scans each. There is no comparison with the old reader's speed.

| table | pages | seconds |
| --- | --- | --- |
| 300 rows and a partition to which 32 clients append | 1, 1, 1 | |
| 2,000 items of 200 bytes | 1 | 0.10 to 0.14 |
| 1,500 items of 8,000 bytes | 12 | 1.08 to 1.14 |

**Cost.** Under writes to many shards, a page that crosses a shard's end can take up to three rounds where it took one, and each first pass can wait for marks. Scans of busy tables are therefore slower.
These are single runs on a busy machine, during 1,000 purchases/s, of two tables with 30,000 items each. No page failed.

| reader | items/s: counters, accounts | slowest page |
| --- | --- | --- |
| 0.3.0 | 2,750, 2,610 | 0.23 s |
| a second round after any failure | 1,260, 1,180 | 0.65 s |
| kept: a second round only if one shard failed | 1,430, 1,650 | 0.56 s |

**Remedies.** One reader in the simulator, for 20 s each, with 24 shards, 6,000 or more items, and transactions of two puts. The cells are items/s, from one seed.

| reader | 20 transactions/s | 100 | 1,000 |
| --- | --- | --- | --- |
| As above | 80,600 | 12,600 | 4,100 |
| 1: a first pass stops waiting once a newer mark exists | 78,900 | 11,900 | 5,300 |
| 2: only a page without a start key takes a second round | 80,900 | 14,300 | 4,000 |
| **1 and 2** | 81,400 | 16,200 | 5,000 |
| A first pass never waits | 62,700 | 12,600 | 7,100 |
| That and 2 | 65,400 | 17,900 | 6,900 |

Without the wait, a scan directly after a commit would end early again, so part of the cost remains. The real cluster was not measured again.

**Left as it was.** The limit on expression work and that of 4,096 shards ([H53](bugs/h53-scan-with-many-shards.md)) still end a page, since each bounds the time of one request.
