# Storage engine

## Problem

Checkpoints and compaction cost 17 of 79 CPU µs per transaction, and took up to half a core of a two-core machine in
bursts. [Tuning](item-store.md) had left RocksDB at 0.5 µs per row in a checkpoint and 0.7 µs per row in each
merge, whatever its options. Each start also scanned every key at a million per second, and a full compaction needed a
second copy of the store. Neither suits 120 million items on a 32 GiB disk.

## Roofline

A purchase writes 3.7 rows and 600 bytes on each node. These unit costs are estimates from the profiles below.

| step | per row | per transaction and node |
| --- | --- | --- |
| Checkpoint: one cold read, sort, hash, copy, CRC32C, direct write | 0.2 µs | 0.75 µs |
| One merge: direct read, CRC32C, 4 comparisons, hash, copy, direct write | 0.2 µs | 0.75 µs |
| Loop: append, and one miss each in the cache index, the entry or the key filter | 0.3 µs | 1.1 µs |

One merge is needed, since a member's statement cannot seek in every checkpoint. So background work cannot fall far below
1.5 µs. RocksDB's file writer alone, with no compaction at all, took 1.2 to 1.8 µs.

## Options

| option | verdict |
| --- | --- |
| Column families, so that event rows merge less often | Not built. It keeps the file writer and the first merge, which are three quarters of the cost |
| Values in blob files | Not built. The cost is per row, not per byte, and a statement would read one block per row |
| Blocks of rows as RocksDB values | Not built. Merging, filters and policy would be ours anyway, and the simulator would still run a fake |
| **A merge tree over `Disk.File`** (eb50267) | Chosen. The simulator now tears, corrupts and fills the real files, and three engine implementations became one |

The price is a storage engine of our own. `EngineModelTest` compares it with a sorted map, and three mutations of it
(no file sync, no manifest sync, the older row wins) each fail within four simulator seeds. RocksDB stays only to read format 1.

## Design

- **16 partitions by shard, and one file per sorted run.** A merge needs the space of one partition and one atomic commit.
- **An index page per 256 KiB.** Pages have one size, so their cache is one off-heap array. Its slots are chosen at random, which
  makes all of it resident early; RocksDB's slowly filling cache was what made resident memory rise for hours.
- **Filters also hold partition keys**, so a Query skips the files that lack its member.
- **No memtable.** A snapshot arrives sorted and becomes one file. A deleted range is recorded with each file that has such rows.
- **The key filter is saved** with a fingerprint of each file that it covers.
- **All work runs in steps of 256 KiB** with pauses, on one thread at nice 12. That thread runs Java, so it can delay a
  safepoint. On two-core nodes during a repair, the longest time to a safepoint was 10 ms; its cause was not traced.

## Measurements

[`StoreBenchmark.java`](experiments/item-store/StoreBenchmark.java) with the arguments `1200 3000000 7000000 300000`, on four cores of an idle
32-core AMD EPYC guest. 88a7727 alternated with the same commit plus eb50267, 5b70b35, 96e2e5e and c3beb84. CPU µs per transaction on one node:

| | RocksDB | this engine |
| --- | --- | --- |
| Background threads, transactions 0 to 7 million | 3.97, 2.96, 2.51 | 2.17, 2.08, 2.03 |
| Background threads, 7 to 14 million | 7.52, 6.16, 5.38 | 2.02, 2.15, 2.16 |
| Loop with the generator, 7 to 14 million | 2.47, 2.19, 2.02 | 1.92, 1.97, 2.15 |
| Whole run, CPU seconds | 143, 115, 101 | 81, 81, 81 |
| Bytes written, 7 to 14 million | 1,015 | 1,210 to 1,218 |
| Disk at the end, GB; RocksDB's includes files that await deletion | 9.1 to 9.2 | 5.8 |

That is 2.1 µs against a roofline of 1.5. The loop's gain is inside the noise. The peak write rate did not improve, because
one thread now waits for both checkpoint and merge I/O.

The steps below are exploratory: single runs on a busy machine.

| step | result |
| --- | --- |
| First version: heap buffers of one section, LZ4 in every merge (eb50267) | 4.0 and 4.6 µs against RocksDB's 4.6 and 7.6. The guess had been 1.5. The kernel took 1.0 µs, copies 0.65 and LZ4 0.5 |
| Native 1 MiB buffers, and LZ4 only once the store takes a third of its space (5b70b35) | Not measured apart. In a cluster, a checkpoint's kernel time fell from 0.40 to 0.18 µs. An event row takes 215 bytes instead of 125 until compression starts |
| No TablePredictor; three lines of each cache entry prefetched in a loop without branches (96e2e5e) | Storage's part of the loop at 19,000/s: leader 4.1 to 2.3 µs, follower 1.8 to 1.5 |
| Overlapped cache misses in the sort and the copy (c3beb84) | Those parts fell from 1.3 to 1.1 µs; perhaps noise |
| No prefetching for sweeps and Raft flushes (a49ac18) | Removed for simplicity and not measured again; each had gained about 0.5 µs ([commit-path-cpu.md](commit-path-cpu.md)) |
| Old files merge only when a sample shows garbage (806f806) | Transactions 7 to 14 million: merges read 580 bytes per transaction instead of 838, for 2.76 µs instead of 3.05 and 9% more disk |

The log thread took 4.8 µs at 19,000/s per node, or 9% of a core. Nearly all of it is the two device requests of each sync,
so only the interval between syncs changes it.

## 120 million items on one node

[`LargeStoreBenchmark.java`](experiments/item-store/LargeStoreBenchmark.java) with `2240 1800000 118200000`: 30 shards, the storage
memory of an 8 GiB machine, and 23,000 MiB of disk, at c3beb84. It drives storage alone, without a log. After the load the process
was killed, its files were dropped from the page cache, and it restarted on two cores. The page cache was not limited. One exploratory run:

| measure | value |
| --- | --- |
| Disk: at the end, peak | 14,600 MiB, 18,800 MiB |
| Resident memory, with a heap of 1,100 MiB | 3,120 MiB |
| Store open; key filter complete | 1.4 s; 7.1 s |
| Cache miss: first pass after the start; from the page cache | 23 µs; 7 to 8 µs (RocksDB: 30 µs from the page cache) |
| A statement of 65 rows, cold | 216 µs of CPU, 79 KB read |
| Reading and installing a shard of 868 MB, without a network | 6.1 s |

The load wrote 59 GB. A partition was merged whole whenever it had grown by a factor: 3, or 1.25 with low space. For rows that
are never overwritten that frees nothing, which is why `GarbageSampler` now decides. [four-billion-items.md](four-billion-items.md) has later runs at this size.

Three real nodes on two cores each held 27 million items in 6 shards, at 4,500/s (806f806, exploratory). An emptied node was rebuilt in 166 s,
at about 40 MB/s, which is what one TCP connection carries at this round trip. A killed node admitted clients 7.3 s after its first log line, and 11 s after
the command that started it. 100.000% were final within 1 s, and the audit passed. The first 6.5 million items had been written by 7f39cdd; converting them took 15 s on a busy machine.

## Resident memory

Three nodes with `memory_mib = 2048` at 8,000/s (c3beb84, exploratory). The ledger is full at minute 11. Other jobs oversubscribed
the cores, and only 98.3% were final within 1 s; the audit passed. The leader's rise after minute 20 was not traced.

| MiB at minute | 5 | 10 | 15 | 20 | 25 |
| --- | --- | --- | --- | --- | --- |
| leader | 1,308 | 1,422 | 1,479 | 1,478 | 1,496 |
| followers | 1,301, 1,289 | 1,410, 1,401 | 1,481, 1,453 | 1,471, 1,447 | 1,470, 1,447 |

### The rise after the ledger is full

One four-core KVM guest per site, `memory_mib = 11243`, 3 million members, one run per build. Native memory tracking and `smaps` were sampled every 30 s.
388258d was offered 40,000/s, which overloaded the leader; it committed about 34,000/s. The leader's MiB, by minutes of purchases:

| part | 3 | 11 | 18.5 |
| --- | --- | --- | --- |
| Resident | 5,730 | 6,597 | 6,663 |
| Java heap | 2,248 | 2,248 | 2,248 |
| Storage: row cache, write buffers, index pages, key filter | 2,933 | 2,978 | 3,030 |
| Ledger and network buffers | 414 | 1,234 | 1,246 |
| Collector, code and metaspace | 169 | 169 | 170 |

Nothing leaked. The rise was storage's share, which had touched 3,030 of its 4,497 MiB: the write buffers keep their highest size, and the row cache
grows with each row that is read for the first time. One follower rose by 10 MiB in that time, and the other by 9.

A background thread now faults in the row cache and the write buffers, in 1,500 steps, one in each 200 ms that has a write. Doing so at the start would lengthen
a restart and enlarge idle nodes. This saves no memory: the node takes its share early, here about 1,600 MiB that the page cache could have used. At 25,000/s:

| resident MiB at minute | 5 | 10 | 12 | 14 | 16 | 18 | 20 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| leader | 7,270 | 7,747 | 7,747 | 7,821 | 7,819 | 7,819 | 7,819 |
| follower at b | 7,373 | 7,778 | 7,787 | 7,820 | 7,820 | 7,820 | 7,826 |
| follower at c | 7,186 | 7,787 | 7,795 | 7,832 | 7,830 | 7,831 | 7,837 |

The step at minute 13 is the ledger's. Three times, the generator's requests failed for some seconds; at the first, the leader had no stall, suspicion or refusal. That was not traced. The audit passed. With the restarts below, 98.8% were final within 1 s, at 121 µs of CPU each.

Each node was then killed in turn under that load, with 15.7 million tokens. **Two of the three missed or only just met the target of 10 s.**

| seconds after the start command | b | c | a, the leader |
| --- | --- | --- | --- |
| First log line | 4.1 | 2.7 | 2.1 |
| Listens | 8.0 | 4.9 | 4.2 |
| Admits clients | 10.3 | 7.1 | 6.4 |
| `/ready` answers 200 | 15.8 | 10.0 | 9.0 |

In the overloaded run, b had 24.1 million tokens. It admitted clients after 9.1 s, and was ready after 21.1 s.

## What is left

- Deleted keys leave the key filter only at a start after it has saturated.
- A snapshot copies its shard's buffered rows to the heap.
- Stored items repeat their key attributes, about a quarter of an event row.
