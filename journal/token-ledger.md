# The token ledger's layout

## Problem

About 90 million tokens are live at the peak, on every site. Each transaction looks one up at the leader and inserts one
on three replicas. In RocksDB that costs 7.7 to 8.6 µs per replica, half of the whole budget over three sites; an
off-heap ring with a linear-probing index costs 0.33 µs ([roofline](experiments/roofline/README.md)). The ring needs its
own durability, snapshots and room for outcomes of up to 40 MB, since a cancellation can carry old items.

## Options

| question | options | choice and reason |
| --- | --- | --- |
| Durability | own segment files; chunk rows in the item store | Chunk rows. A checkpoint and a snapshot are then atomic over items, votes and ledger with no further code. The price is that the chunks pass through compaction |
| Large outcomes | fixed 48-byte entries with a heap map for overflow; variable-length records | Variable length. With a heap map, plain updates that return 200-byte items at 10,000/s would hold 1.2 GB of heap for ten minutes. A commit has an empty outcome, so its record is 40 bytes |
| Removal from the index | backward-shift deletion; none | None. A shift reads the tokens of the moved slots, which are cache misses. A slot below the ring's head is stale, and the index is [replaced](#replacing-a-full-index) when it is full |
| When chunks are stored | at the checkpoint; as they fill | As they fill, every 32 KB. Putting a checkpoint's 60 MB at once stalled a loop for 15 to 30 ms in the storage benchmark |
| Plain writes without an invocation id | a generated id with a short retention; at most once | At most once. A short retention makes safety depend on a clock: a resend plus a long pause would apply twice. The full retention would cost a bulk load 50 bytes per item for ten minutes |

Only the choices in the last two rows came from a measurement or a counterexample; the others were not built twice.

`TokenLedgerTest` checks the result: at most 64 bytes per live token at every step of a run through several retention
periods, index included.

## An attempt outlives its record

The record is written at the `Decision` and expires by the shard's clock alone. The rule "not before `End`" needs no
support in the ring: an attempt stays in the shard's state until its `End`, and a lookup asks the attempts first.

The first draft of that lookup was wrong for void attempts. With a void attempt A still unfinished and its successor B
finished, the token would have found A and started a third attempt. A void attempt therefore leaves the table by token
before any later entry for that token is appended, and is never put into it on recovery.

## Replacing a full index

An index was rebuilt in one pass. With 120 shards at 140,000/s a shard has 720,000 records, so that pass took about 50 ms, and all
shards of a loop reached it within two seconds, every 11 minutes. Short benchmarks never show it.

The replacement is now filled 32,768 records per apply batch, oldest first, while the old index serves and takes the new records. One
ledger per loop does so at a time, since two indexes in every shard would need a quarter more memory. It starts at a load of 65%, and an index that
reaches 85% before its turn is still rebuilt at once. The pages now come from the storage's allocator, which asks for huge pages.

Three runs each of [`LedgerStalls`](experiments/LedgerStalls.java), side by side on shared cores. The two changes were not measured apart.

| build | most CPU ms in 100 ms | ns per record | peak MiB |
| --- | --- | --- | --- |
| 388258d | 180, 191, 283 | 206, 211, 222 | 857 |
| e5b9e78 | 5, 9, 14 | 163, 166, 179 | 865 |

Reading the pages through `MemorySegment` (c2e5935) cost 90 ns more per record than raw addresses, in one pair of runs.
