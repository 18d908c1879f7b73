# Item store

RocksDB was later replaced; see [storage-engine.md](storage-engine.md).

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
- **A write admits a row to the cache only until the cache first fills**, so event rows cannot displace accounts. That
  [froze a follower's cache](site-loss-at-peak.md), so updates are now admitted later too.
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

## CPU of checkpoints

[`StoreBenchmark.java`](experiments/item-store/StoreBenchmark.java) drives the production storage with the workload's
rows and prints CPU per thread. Figures are µs per transaction on one node, from single runs with 512 to 800 MiB.

A profile of a checkpoint showed LZ4 at 27%, JNI's buffer checks at 12% and the page cache at 8%. The first measurements had
found LZ4 free, which was wrong.

| checkpoint | µs |
| --- | --- |
| before | 2.30 |
| direct writes, and puts through RocksDB's C API (not measured apart) | 2.09 |
| the same with LZ4 at acceleration 8 | 1.64 |
| **the same without compression** (72da41d); files are 60% larger | **1.34 to 1.55** |
| the same, reading a shard's rows ahead of the sort | no gain in four pairs of runs |

| compaction, the same input | µs |
| --- | --- |
| reads through the page cache | 7.0 to 7.7 |
| **direct reads** (105d898) | **4.4** |
| direct reads and writes | 4.1 |

Outputs still go through the page cache, because otherwise each large compaction would leave the whole store cold: reads
after it cost 64 µs instead of 30. Blocks of 4 or 16 KiB, LZ4 acceleration and no compression at all changed nothing
beyond the noise.

The row cache used to fill up with event rows, paying a page fault for every 2 MiB, and a miss after that evicted an
account. It now stops admitting a table that is only inserted into while others are in use.

On a cluster, 8ef979c and 0598964 ran alternately, three times each, at 40,000/s for 55 s on 12 cores. Nodes had 2,040 MiB,
so that a compaction fell into each run; that small heap also made the collector expensive. The later commit has the
checkpoint changes, the admission rule, the direct log and the rate limit, but not yet direct compaction reads or gradual
deletion.

| µs per transaction, three sites | before | after |
| --- | --- | --- |
| checkpoint threads | 9.7, 8.9, 9.4 | 5.6, 5.6, 5.5 |
| compaction threads | 11.7, 8.0, 6.9 | 9.0, 8.4, 8.4 |
| log threads | 8.0, 7.8, 8.2 | 6.9, 7.0, 6.7 |
| whole processes | 230, 212, 220 | 216, 213, 213 |
| resident memory, MiB | 4,405, 4,383, 4,391 | 3,824, 3,855, 3,863 |
| within 1 s | 98.25%, 99.03%, 99.07% | 99.80%, 99.86%, 99.19% |

## Stalls during compaction

Every run of the older commit above was overloaded for some seconds, at about the time of its compaction, and so was one
of the newer. A rate limit was therefore not enough. The causes were found with a probe that writes 64 KiB and syncs it
every millisecond.

| beside the probe | sync p99, ms | maximum, ms |
| --- | --- | --- |
| nothing | 0.8 | 4 |
| checkpoints | 1.1 to 2.9 | 13 |
| rate-limited compaction, reading through the page cache | 5 to 9 | 113 |
| the same with RocksDB's read-ahead at 128 KiB, or off | 8 to 33 | 97 |
| **the same with direct reads of 512 KiB** (105d898) | **1.5 to 3.9** | **10** |
| unlinking files of 256 MiB, on ext4 with `discard` | 14 to 15 | 30 |
| **truncating them 4 MiB at a time** (1f68a3d) | **1.5** | **7** |

The disk's read-ahead was set to 8 MiB, and the kernel uses it for compaction's sequential reads whatever RocksDB asks for.

CPU was the wrong guess. A busy process at nice 19 beside a four-core cluster moved p50 from 45 to at most 47 ms. Under
`SCHED_IDLE`, which was meant as the cure, the same process in a session of its own moved it to 54 to 87 ms.

## Data larger than memory

With 28 million accounts (2.9 GB) in a cgroup of 650 MiB, a load cost 131 to 144 µs. In a profile at twice those sizes,
43% was the kernel's read of the data block, 28% the filters of the sorted runs, and 9% the index.

| option | µs per load |
| --- | --- |
| an LRU block cache that protects filters and indexes | 131 |
| the same, without filters in the last level | 111 to 127 |
| the same, with 4 KiB blocks | 113 |
| **after the compaction that a trigger of 8 runs starts** | **80 to 82** |

So the trigger now falls from 24 to 8 runs while reads are frequent. The last level keeps its filters, since without them
every new key would cost a disk read until the key filter is rebuilt. The key filter got twice the memory and the block
cache half as much again, from the write buffers; that change was not measured by itself.

## Resident memory

In a 20-minute run the leader rose from 7.47 to 7.92 GB after its ledger was full. No leak was found, but two things grew:

- RocksDB caches the filter and index blocks of each new file: 7 bytes per transaction for checkpoints, and more for
  compaction's outputs. Blocks of deleted files stayed too. That node's cache of 600 MB was probably still filling; its
  usage was not recorded. `uncache_aggressiveness` now drops the dead blocks.
- Cache blocks are allocated by whichever thread reads them, so each malloc arena keeps its own peak. With an engine budget
  of 46 MiB, the arenas held 119 MiB of free memory, still rising. `malloc_trim` alone returned about 55%, since it leaves
  the free end of secondary arenas. Fixed `mallopt` thresholds and the JVM's `TrimNativeHeapInterval` now do both.
  `MALLOC_ARENA_MAX` was not tried, because a loop could then wait for a lock that a low-priority thread holds.

Three nodes with `memory_mib = 768`, at 4,000/s. The second run has 1,000,000 members instead of 500,000, so that its row
cache is full. The three remedies were not measured apart.

| MiB resident on the leader | before, minute 12 | before, minute 22 | ed7e2ab, minute 15 | ed7e2ab, minute 30 |
| --- | --- | --- | --- | --- |
| heap | 192 | 192 | 192 | 192 |
| row cache, write buffers, key filter | 228 | 236 | 263 | 263 |
| ledger pages | about 130 | 141 | 137 | 141 |
| other malloc memory: RocksDB, the JVM, free blocks | about 155 | 166 | 86 | 79 |
| libraries, compiled code, stacks, metaspace | 107 | 108 | 101 | 101 |
| total | 812 | 843 | 779 | 776 |

In the second half, the leader's samples lay between 775 and 802 MiB, without a trend. A follower, whose block cache
receives few data blocks, still rose from 745 to 764 MiB, at about the rate of its new filter blocks.

## A smaller heap

A start with a lower `memory_mib` is now refused if the log exceeds 3/8 of the heap. The first limit was half the heap, and
a log of 320 MiB then exhausted heaps of 646, 740 and 818 MiB. The replay had fitted: the checkpoint that started at once
copied the unapplied log into one array that doubled. A restart during a checkpoint backlog could have met the same failure
without any change of settings. The records now go to the log in exact pieces, and that checkpoint waits (982878c). The same
log then started in a heap of 880 MiB, with both peers down.

## The remaining CPU cost

One merge of a checkpoint costs about 2.3 µs per transaction and node, and all later merges add a quarter to a half. The 4 to 6 µs
in the cluster's profile were a burst: the limit was three times the write rate, and it doubled for every six runs that
arrived during the merge, although those are no backlog. The steady cost of the stage is 4.6 to 6.5 µs per node, depending on the length of the run and the host.

| change | result |
| --- | --- |
| **Compaction at 1.5 times the write rate**, faster only beyond 40 runs | Paced at 100,000/s, in 5 s windows: ordinary merges from 4.2 to 6.1 µs to 2.7 to 3.6; the worst window, in a full compaction, from 8.7 to 6.5. The run's mean rose from 2.9 to 4.4, with a quarter more bytes read, probably because a full compaction came one merge earlier. Over 306 smaller checkpoints the means were alike (4.9 and 4.7), and the worst window was no better (8.8 and 9.6), since a large full compaction builds a real backlog. Single runs. It costs the disk space of 10 more checkpoints. |
| Size amplification of 600% while the disk has room (ed7e2ab, reverted in de4b416) | Over 650 checkpoints, 12% less output and no measurable CPU. One run of 118 checkpoints had suggested half the CPU; it had only ended before the next full compaction. |
| The same with a trigger of 20 runs | As much output as before. |
| No limit on size amplification | 3.9 µs against 3.1 at checkpoint 650, because old runs use up the trigger and merges get narrow. |
| LZ4 at acceleration 4 | No gain. |
| Reading three cache lines of each row before the sort | The sort fell by 0.20 µs, and the reads cost 0.21. |
| **Only the filter or only the cache for each key**, predicted per table | Store benchmark's loop, with the generator: 2.78, 2.70, 2.69 to 2.65, 2.39, 2.51 µs. In a cluster at 10,000/s: follower 2.7, 2.3 to 2.2, 2.1; leader 4.2, 4.2 to 4.7, 4.3, so no gain there. |

## Items of 2 KB

At 23,333/s the loops were congested once, for 0.6 s, without a slow sync or a long pause. On these guests the first touch of
a 2 MiB page takes 5.4 ms at the median, and write buffers then grow by 65 pages per second, on the loops. A read thread now
keeps a reserve of resident pages. At the same load per loop (3,900/s on one loop), the leader's loop spent 155 ms in those
faults before and none after, and 100.000% were final within 1 s. The congestion itself was not reproduced at that size, so
the cause is likely but not proven.

## What is left

A row still costs about 0.5 µs in a checkpoint and 0.7 µs in its first merge, at three sites, so the stage was not halved.
Both are mostly RocksDB's work per row, and no option changed them. Stored items repeat their key attributes, which a
shorter encoding could drop. A purpose-built merge tree was drafted and dropped before it ever ran, because the store should
stay on a maintained library. Ledger chunks are a tenth of the bytes and almost none of the rows, so moving them to files of
their own was not tried.

## Sizing figures before 6f17da2

With 100 million items in 4 GiB:

| measure | value |
| --- | --- |
| store on disk | 9.7 GB, or 97 bytes per item |
| peak resident memory of the leader | 2.3 GiB |
| loading | 202,000 items/s |
| sustained, clients in the leader site, 90 s | 5,500/s: 100.000% within 1 s, p50 52 ms, p99 95 ms |
| goodput with 7,000/s offered | 6,770/s |
| goodput with 8,000/s offered, 2 minutes after a restart | 4,200/s |
| cache misses | 3.8 per transaction, at 87 µs of CPU each |
| CPU per transaction at 5,500/s: leader, followers | 698 µs; 155 and 140 µs |

With data five times the memory:

One node per site held 48 million accounts and 2 million merchant rows. Each node ran in its own memory cgroup of 900 MiB,
page cache included, with `memory_mib = 560` and one loop. The nodes and the generator shared four cores and one disk,
without TLS. The data was loaded with more memory; then the nodes were restarted in their cgroups, with their files
dropped from the page cache, and rebuilt their key filters. The hypervisor may have cached the disk.

```sh
./wold bench --cluster cluster.json --members 48000000 --merchants 1000000 --rate 2500 --warmup-seconds 50 --seconds 120
```

| measure | value |
| --- | --- |
| store on disk | 4,630 MiB per node, or 5.1 times its memory |
| process and page cache | 643 MiB and 244 MiB |
| key filter complete after the start | in about 55 s |
| at 2,500/s, audited | 99.994% within 1 s; p50 46, 46 and 66 ms at sites a, b and c; p99 153 ms |
| cache misses | 3.2 per transaction, at 85 to 100 µs of CPU and 6 KB from the disk each |
| CPU per transaction: leader, followers | 523 µs, of which 295 are the misses; 128 and 127 µs |

The highest rate was not searched for. At this low rate the followers' figure is mostly the fixed cost of their loops.
About 50 µs of a miss is the kernel's work for one read from this virtual disk. Budget one core in each of the first two
sites for every 10,000 misses per second.
