# The token ledger's layout

## Problem

About 90 million tokens are live at the peak, on every site. Each transaction looks one up at the leader and inserts one
on three replicas. In RocksDB that costs 7.7 to 8.6 µs per replica, half of the whole budget over three sites; an
off-heap ring with a linear-probing index costs 0.33 µs ([roofline](experiments/roofline/README.md)). The ring needs its
own durability, snapshots and room for outcomes of up to 40 MB, since a cancellation can carry old items.

The [last section](#fingerprints-of-expired-tokens) replaces the index that the earlier ones describe.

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

## Fingerprints of expired tokens

Release 0.3.0 kept each record in memory for a second period ([L34](bugs/l34-delayed-resend.md)), and needed 2.4 times the memory of 0.2.0. The target of 1.4 times leaves
about 11 bytes of index for each token in both periods.

| question | options | choice and reason |
| --- | --- | --- |
| Index | the old one, and a queue of fingerprints to rebuild it; a table per period; one table whose fingerprint selects the bucket | One table. The first needs 20 bytes per expired token, and the second a cache miss per table |
| Slot | fingerprint and offset in 8 bytes; fingerprint and segment number in 6 | 6 bytes, ten in a cache line. 8 bytes need a load above 73% at all times. A match then searches a segment of 32 KB or 10 s, but only resends match |
| Discarding | by record, read from disk; by segment | By segment, whose latest date and spilled outcomes stay on the heap. Applying an entry never reads the disk, and a record stays up to 10 s longer |

Those alternatives were computed, not built. The stored format is unchanged. [`LedgerCost`](experiments/LedgerCost.java) ran one loop's share of 150,000/s for 45 simulated minutes,
with each release's own constructor and retention. The builds ran side by side on a busy machine, so the times are noisy; each group of three runs has its own baseline.

| build | peak MiB | ns per token, filling | ns per token, steady |
| --- | --- | --- | --- |
| 7756e9b (0.2.0) | 924 | 248, 198, 186 | 212, 203, 173 |
| f33c1e6 (0.3.0) | 2,198 | 284, 210, 214 | 310, 259, 254 |
| 59627df, fingerprints | 1,237 | 344, 252, 265 | 324, 228, 329 |
| f33c1e6, second group | 2,198 | 388, 351, 348 | 251, 239, 270 |
| bfccb42, an insertion starts at the bucket's last slot | 1,237 | 394, 335, 370 | 274, 277, 323 |

The memory is 1.34 times that of 0.2.0, and 1.34 and 1.33 times in single runs at 110,000/s and 128,000/s. In the steady state a token costs 23 to 53 ns more than in 0.3.0, so at most
0.16 µs per purchase over three replicas. The cause was not profiled. 184 of a million lookups match an expired fingerprint by chance, which is 28 reads a second in the cluster; the times omit those reads.

A real cluster at 4,000/s on three shared cores cannot resolve that difference: 322, 272, 329 µs per purchase before 59627df, and 306, 303, 261 with it, in alternating runs. The last one shared its cores with another cluster.

Growing the table by a third at a time made the filling phase 77 ns slower than 0.3.0 in one run, so it nearly doubles until the first record expires.
Discarding by segment left the last 60 KB of outcomes on a full follower, and `expiresOutcomesOnAFullFollower` failed. A ledger that has halved now also reports a deletion when it becomes empty.
