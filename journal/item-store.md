# Item store

## Problem

The roofline puts RocksDB at 58 µs per transaction over three sites, more than the whole budget. The aim was 15 µs. The
result is about 20 µs before compaction, and 29 to 35 µs with it, on a heavily shared machine: a miss.

## Design

Per loop: a row cache (a ring with second chance), then an append-only write buffer. Per node: a key filter, then
RocksDB, which receives each checkpoint as one sorted file.

- **The write buffer never overwrites.** A scan captures a row count and sorts in the background, so the loop never keeps
  rows in order. Overwriting in place would save only about a quarter of the space.
- **No engine snapshots.** A frozen buffer enters the engine only after the reads that started before the freeze. That one
  rule also keeps a slow load from restoring a stale value.
- **A write admits a row to the cache only until the cache first fills**, so event rows cannot displace accounts.
- **An install fills a new generation**, and all waiting installs share one flush. Ingesting a file per shard would have
  made 1,025 sorted runs.

## Method

One loop with 1,024 shards. A transaction makes 3.7 puts (accounts with 80/20 skew, 1M counters, random event rows) and
64 bytes of ledger; a leader also makes 4.6 gets. Figures are CPU µs per transaction on one node, without the log, and the
loop's include the generator. A 32-core AMD EPYC guest shared with other jobs (load average 20 to 54). Single runs;
differences under 30% are noise.

## Loop and checkpoint (6M accounts, 4 GiB)

| step | leader loop | follower loop | checkpoint, per row |
| --- | --- | --- | --- |
| RocksDB's `keyMayExist` for absent keys (commit 40bcb04; this run also wrote the log) | 25.7 | | 1.29 |
| own key filter, filled at checkpoints; cache writes in batches of 32 (0a489ff) | 7.3 | 3.1 | 1.25 |
| filter filled at put and read first; page views reused | | 3.2 | 1.06 |
| the same, with a shard's rows in extents of up to 16 KiB (5ccc4fa) | 6.7 | 3.4 | 0.96 |
| the same, without prefetching rows before the sort | | 3.2 | 0.88 |
| **final**, with LZ4 | **5.6** | **2.7** | **0.89 to 0.95** |

The wrong guess was `keyMayExist`: 11 µs per absent key with partitioned filters and nine sorted runs, 63% of the loop,
against 2 µs in the roofline. Each run costs several dependent cache misses. The batching of cache writes was not measured
by itself. Two thirds of a checkpoint is now `SstFileWriter.put`.

## Compaction (follower; 1.5M accounts, 1 GiB, 8M transactions, 34 checkpoints)

The base has 8 KiB blocks, 14-bit filters, no compression, a trigger of 12 runs, a merge width of 4, a size ratio of 50%
and a size amplification of 200%.

| option | compaction | checkpoint | bytes written per transaction |
| --- | --- | --- | --- |
| base | 4.9 | 3.3 | 1,148 |
| RocksDB's defaults (trigger 4, width 2, ratio 1%) | 8.1 | 3.3 | 1,871 |
| trigger 24, width 8, amplification 400% | 2.8 | 2.8 | 864 |
| LZ4 | 3.9 | 2.6 | 775 |
| 4 KiB blocks | 3.8 | 3.1 | 1,057 |
| 32 KiB blocks, 10-bit filters | 4.5 | 2.8 | 1,140 |
| LZ4, merging only runs of similar size (ratio 100%) | 2.6 | 2.9 | 709 |
| the same, trigger 24, amplification 300% | 3.1 | 3.2 | 580 |
| the same without compression | 2.9 | 2.8 | 865 |
| LZ4, similar size, trigger 12, over 144 checkpoints (256 MiB) | 5.8 | 3.4 | 1,037 |
| **LZ4, similar size, trigger 24**, over 145 checkpoints (256 MiB) | 4.9 | 3.6 | 885 |

A row costs about 0.9 µs each time RocksDB writes it, whatever the block size, so only the number of passes matters. LZ4
saves a third of the disk at no measurable cost. Ribbon filters were not tried: the Java API has no class for them.

## Data larger than the cache (leader)

| case | loads per transaction | read threads, µs per load |
| --- | --- | --- |
| 512 MiB, 1.5M accounts, 8 files | 1.36 | 27 |
| the same, 18 files | 1.37 | 30 |
| the same, 18 files, whole-file filters | 1.36 | 19 |
| 4 GiB, 100M accounts (10 GB on disk, page cache not limited) | 1.87 | 33 |

Whole-file filters are faster, but once they outgrow the block cache each read loads megabytes, so filters stay
partitioned. With 100M accounts one loop ran 44,000 transactions/s, the store reopened in 1.2 s, and the process peaked at
5.3 GiB resident with a 1 GiB heap.

## What is left

Checkpoints and compaction are per-row RocksDB costs, paid at three sites. Fewer, larger engine values (a run of a
shard's rows as one value) would remove most of both, but then merging is ours to write. A leader's gets are about one
cache miss after another; a call that announces a batch of keys would let them overlap, as puts do.
