# One-machine measurements

[The manual](../docs/operators/benchmarks.md) has the current figures. This page has their remaining details, and then the figures
that they replaced.

## `f723195` in turn with older commits and PostgreSQL

Commit `f723195`, in turn with release 0.1.0 (`7f39cdd`), the first working version (`d662eea`) and [pipelined PostgreSQL](peers/README.md).
Each cell lists three runs in order; the host was contended during the first. Misses of 99.9% are bold.

| system | HTTP | offered per second | seconds | within 1 s (%) | p99 (ms) | CPU µs |
| --- | --- | --- | --- | --- | --- | --- |
| Wold | 2 | 140,000 | 30 | **98.99**, 99.997, 99.997 | 1,010, 206, 191 | 72, 67, 66 |
| Wold | 2 | 160,000 | 15 | **92.3**, 99.997, 99.998 | over 5,000, 210, 195 | 72, 62, 57 |
| Wold | 1.1 | 100,000 | 10 | 99.992, 99.999, 99.998 | 227, 170, 167 | 100, 91, 94 |
| 0.1.0 | 2 | 110,000 | 20 | **98.5**, 99.995, 99.994 | over 5,000, 182, 182 | 76, 68, 69 |
| 0.1.0 | 1.1 | 85,000 | 10 | **99.86**, **99.60**, 99.994 | 685, 230, 189 | 107, 99, 105 |
| `d662eea` | 2 | 30,000 | 10 | **69.7**, **60.0**, **98.0** | over 2,400 | 384, 464, 247 |
| PostgreSQL | | 45,000 | 30 | **0**, **0**, **0** | over 5,000 | |

PostgreSQL was overloaded in all three runs, for a cause that was not isolated, so they give no ratio. Its best run on such a machine,
**70,000/s at 97 µs**, remains the figure to compare with.

| at 70,000/s | first run | second | third | target |
| --- | --- | --- | --- | --- |
| p50 at sites a, b, c (ms) | **46.5, 46.0, 66.0** | 44.6, 44.5, 64.5 | 44.4, 44.4, 64.4 | 45, 45, 65 |
| p99 (ms) | 115 | 103 | 93 | 130 |
| p99 of hot transactions, all within 1 s (ms) | **333** | **304** | 282 | 300 |
| CPU µs | 131 | 127 | 125 | |

```sh
scripts/benchmark-one-machine.sh data --members 2000000 --rate 70000 --warmup-seconds 18 --seconds 10 --tick-micros 250 \
  -- --members 2000000 --rate 140000 --warmup-seconds 4 --seconds 30 --threads 10 \
  -- --members 2000000 --rate 100000 --warmup-seconds 4 --seconds 10 --threads 10 --http 1.1 \
  -- --members 2000000 --rate 160000 --warmup-seconds 3 --seconds 15 --threads 10
```

The guest had EPYC cores of family 25. Its vCPUs waited 159 s for the host in the first round, 11 s in the second and 3 s in the third.
Every audit passed.

| system, rate | hot within 1 s (%) | p50 at site a (ms) | the leader's CPU µs |
| --- | --- | --- | --- |
| `f723195`, 140,000/s | 94.3, 99.84, 99.87 | 80, 70, 69 | 38.5, 35.8, 35.4 |
| `f723195`, 160,000/s | 82.6, 99.86, 99.89 | 119, 72, 68 | 38.7, 33.5, 31.0 |
| `7f39cdd`, 110,000/s | 90.7, 99.73, 99.69 | 80, 66, 67 | 41.7, 36.3, 37.6 |
| `d662eea`, 30,000/s, 1,000,000 members | 22, 22, 30 | 207, 203, 180 | 193, 227, 129 |
| PostgreSQL, 45,000/s | 0, 0, 0 | 3,916, 4,215, 4,370 | |

PostgreSQL had 2,000,000 members, a ramp of 12 s directly after its load, and neither huge pages nor a CPU cgroup. It has held this rate on other guests, and no lower rate was tried.

## Twenty minutes of `f723195`

[The manual](../docs/operators/benchmarks.md#twenty-minutes) has the result. Of 29,009 late transactions, 28,224 arrived in the fifth minute. Over the whole run p99 was 149 ms and p99.9 508 ms,
99.75% of the hot transactions were on time, and a transaction took 139 µs. The median p99.9 of the intervals was 208 ms in the 3 s before each of the leader's 84 checkpoints ended, and 205 ms otherwise.
No collection was full, and the longest pause was 57 ms. Resident memory rose by 78 to 98 MiB per node in the last ten minutes, of which 61 MiB were the ledger. A site's files reached 22 to 26 GiB.

The restart took 12.4 s until the node's first log line, 6.1 s more to open its storage and replay the log, and 5.9 s more until it admitted clients. The first part was not explained; the audit's scan
was loading the same cores. With 7.9 million tokens on a node of 6 GiB, the whole restart of `10b1275` took 5.7 s.

## Operations of `4220ce1`

Commit `4220ce1`: medians of three runs on a contended host. Latencies are those near saturation, and CPU is per request.
Small items have 100 bytes, with 4 in a batch or page; large items have 16 KB, with 25.

```sh
scripts/benchmark-one-machine.sh data --variant operations --members 20000 --rate 2000 --seconds 1 --warmup-seconds 0 --threads 12
```

| operation | small: per second | p50, p99 (ms) | CPU µs | large: per second | p50, p99 (ms) | CPU µs |
| --- | --- | --- | --- | --- | --- | --- |
| `GetItem` | 355,000 | 46, 81 | 24 | 75,600 | 74, 137 | 131 |
| `BatchGetItem` | 80,600 | 116, 221 | 106 | 1,610 | 107, 155 | 3,461 |
| `TransactGetItems` | 85,000 | 122, 194 | 104 | 1,980 | 109, 163 | 3,342 |
| `Query` | 129,000 | 73, 156 | 71 | 2,840 | 104, 187 | 2,660 |
| `Scan` | 92,300 | 92, 175 | 100 | 1,390 | 85, 112 | 2,697 |
| `PutItem` | 357,000 | 60, 103 | 27 | 19,400 | 81, 244 | 472 |
| `UpdateItem` | 340,000 | 62, 110 | 25 | 25,900 | 68, 159 | 339 |
| `PutItem`, then `DeleteItem` | 202,000 | 63, 132 | 46 | 12,000 | 71, 136 | 741 |
| `BatchWriteItem` | 111,000 | 73, 142 | 83 | 754 | 67, 105 | 10,563 |
| `TransactWriteItems` | 156,000 | 86, 167 | 68 | 576 | 61, 122 | 11,888 |
| `DescribeTransaction` | 286,000 | 45, 72 | 26 | | | |
| `CancelTransaction` | 259,000 | 51, 99 | 32 | | | |

- A large item costs 105 to 140 µs to read, and 340 to 480 µs to write on three sites, whichever operation carries it.
- The deletion row counts pairs of requests; its latency is that of the `DeleteItem`.
- The generator adds clients until requests queue or are refused. Up to 10% of the large transactions and 2% of the other large
  writes were refused, mostly by the [memory budget](../docs/operators/memory.md#throughput-of-large-items). No other request failed.
- In four of the 15 measurements of large reads, two of them of `Scan`, the generator stopped adding clients before the nodes used four cores.
  The third `Scan` run reached 2,830/s.
- The p50 of `DescribeTable`, `CreateTable` and `DeleteTable` is 62, 126 and 262 ms.

## Other workloads of `24a63c8`

Commit `24a63c8` on two slower 8-core guests, one run on each: the nodes on six cores, with a fixed `loop_period_micros = 3000` so that the rows are comparable.
Every run finished over 99.9% within 1 s.

| option | per second | p50, p99 (ms), the worse run | CPU µs |
| --- | --- | --- | --- |
| none, before and after the other rows | 36,000 | 71, 174 | 86–107 |
| `--key-type number` | 36,000 | 65, 161 | 93–97 |
| `--key-type binary` | 36,000 | 64, 160 | 93–96 |
| `--variant single-table` | 36,000 | 77, 221 | 105–110 |
| `--items 25`, 5.5 times the mean | 7,000 | 70, 250 | 445–472 |
| `--item-bytes 2048` | 13,000 | 64, 167 | 233–240 |

Two 8-core guests ran these rows in order, each on a new cluster: three nodes with 6 GiB, three loops and 60 shards on six cores, a fixed period of 3 ms, and 25 s after a ramp of 40 s.
There were 1,000,000 members, or 150,000 with 2 KB items. Each cell has both guests, and every audit passed.

| option | per second | within 1 s (%) | CPU µs | CPU seconds taken by the host |
| --- | --- | --- | --- | --- |
| none | 36,000 | 99.999, 99.998 | 107.0, 97.6 | 21, 75 |
| `--key-type number` | 36,000 | 99.999, 100 | 97.4, 92.5 | 21, 39 |
| `--key-type binary` | 36,000 | 100, 100 | 96.3, 92.8 | 9, 15 |
| `--variant single-table` | 36,000 | 99.985, 99.942 | 105.0, 109.7 | 1, 70 |
| `--items 25` | 7,000 | 99.997, 99.997 | 445.0, 471.5 | 12, 39 |
| `--item-bytes 2048` | 13,000 | 99.999, 99.999 | 232.6, 240.3 | 13, 36 |
| none | 36,000 | 100, 99.999 | 90.2, 86.3 | 2, 38 |

An exploratory series of `78f5d2c` on four cores of a quieter guest, at the same rate and period, took only 50.5, 49.6 and 49.7 µs with string, number and binary keys. The last of
those runs finished only 87.9% within 1 s, on a machine that other work shared.

## Data five times the memory

One two-core machine for each site, with TLS and `memory_mib = 1024`. A file on tmpfs left 1,536 MiB available before the node started. Loading 46,000,000 accounts
took 862 s. The small data set was a second set of tables on the same nodes. Each run lasted 40 s after a ramp of 40 s, and passed its audit.

| commit | accounts | per second | within 1 s (%): all, hot | CPU µs at a, b, c |
| --- | --- | --- | --- | --- |
| `10b1275` | 300,000 | 4,000 | 99.991 | 141, 95, 100 |
| `10b1275` | 46,000,000 | 4,000 | 99.976, 98.8 | 236, 84, 83 |
| `1097f3f`, after a restart | 300,000 | 7,000 | 99.936, 96.8 | 121, 58, 49 |
| `1097f3f` | 46,000,000 | 7,000 | 80.6, 47.9 | 115, 223, 60 |

The leader pays about 95 µs more per transaction for accounts that are not cached. In the last run goodput was 5,649/s, and the CPU figures suggest that the leaders moved to site b.
What limited it was not isolated.

## `46db879` against `388258d`

Default settings, which give five loops at `388258d` and six at `46db879`. Three runs in turn on new clusters, with 2,000,000 members: 70,000/s for 9 s, then 140,000/s for 12 s.
The guest had EPYC cores of family 25; others have family 26. Every audit passed.

| | `388258d` | `46db879` |
| --- | --- | --- |
| 70,000/s: p50 at site a (ms) | 61.9, 49.2, 55.3 | 44.5, 44.8, 45.1 |
| at site b | 58.2, 51.3, 52.0 | 44.3, 44.5, 44.8 |
| at site c | 73.2, 71.5, 72.1 | 64.3, 64.5, 64.8 |
| 140,000/s: within 1 s (%) | 99.947, 99.605, 99.959 | 99.997, 99.998, 99.997 |
| hot transactions within 1 s (%) | 97.3, 93.2, 97.9 | 99.84, 99.90, 99.84 |
| p99 (ms) | 283, 771, 272 | 188, 194, 191 |
| CPU µs | 65.2, 67.3, 64.4 | 65.1, 69.4, 65.8 |
| of which the leader's loops | 29.6, 31.0, 29.4 | 30.9, 32.8, 31.3 |
| both followers' loops | 22.6, 23.5, 22.6 | 24.8, 26.7, 25.2 |
| the checkpoint threads | 6.0, 5.9, 6.3 | 4.8, 5.3, 4.9 |
| the leader's collector | 3.2, 3.2, 3.0 | 1.1, 1.1, 1.1 |
| The leader's iterations per second | 1,330, 1,193, 1,300 | 1,931, 1,898, 1,892 |

**The CPU per transaction did not fall.** Five loops are saturated at this rate, so they batch more, and send the followers fewer frames. With equal
loops and an equal period, [side by side](replica-cpu.md#method), a transaction went from 72.5 to 67.3 µs (one exploratory run at 17,000/s).

## `8efdfd4`: five and seven loops

3,000,000 members, 15 s at the lower rate and 20 s at the higher, alternating on new clusters. Each cluster ran 60,000/s and then the higher rate.
Every audit passed, and the vCPUs waited under 2 s for the host in each run.

| loops | rate | goodput | within 1 s (%): all, hot | p50 at a, b, c (ms) | p99: all, hot (ms) | CPU µs |
| --- | --- | --- | --- | --- | --- | --- |
| 5 | 60,000 | 60,027 | 100, 100 | 44.0, 43.6, 71.0 | 106, 323 | 115.8 |
| 5 | 60,000 | 59,991 | 100, 100 | 43.8, 43.5, 63.5 | 89, 277 | 139.0 |
| 5 | 60,000 | 60,048 | 100, 100 | 44.0, 43.6, 63.6 | 89, 275 | 142.1 |
| 7 | 60,000 | 60,013 | 100, 100 | 55.2, 52.0, 72.1 | 116, 398 | 119.1 |
| 7 | 60,000 | 60,080 | 100, 100 | 48.9, 50.9, 63.8 | 107, 349 | 140.4 |
| 7 | 60,000 | 59,971 | 100, 99.995 | 55.5, 52.2, 72.2 | 120, 433 | 120.1 |
| 5 | 125,000 | 125,066 | 99.983, 99.13 | 72.1, 64.2, 84.5 | 234, 964 | 65.1 |
| 5 | 125,000 | 125,042 | 99.994, 99.71 | 69.1, 62.7, 82.9 | 193, 786 | 62.5 |
| 5 | 125,000 | 125,004 | 99.997, 99.85 | 67.3, 61.6, 81.9 | 182, 718 | 58.2 |
| 7 | 140,000 | 139,935 | 99.995, 99.74 | 67.5, 61.8, 82.2 | 193, 774 | 65.5 |
| 7 | 140,000 | 139,963 | 99.981, 99.08 | 73.3, 65.4, 85.9 | 226, 975 | 72.8 |
| 7 | 140,000 | 139,890 | 99.994, 99.70 | 68.9, 62.7, 83.0 | 199, 798 | 69.2 |

Other workloads, with 1,000,000 members and five loops for 15 s:

| option | per second | within 1 s (%) | p50, p99 (ms) | CPU µs |
| --- | --- | --- | --- | --- |
| `--key-type number` | 95,000 | 99.991 | 75, 215 | 84 |
| `--key-type binary` | 95,000 | 99.963 | 84, 291 | 84 |
| `--variant single-table` | 95,000 | **96.0** | 101, over 5,000 | 94 |
| `--items 25` | 14,000 | 99.982 | 70, 319 | 607 |
| `--item-bytes 2048`, 300,000 members | 30,000 | **63.0** | 297, over 5,000 | 388 |
| `--http 1.1` | 90,000 | **99.876** | 84, 372 | 109 |
| `--client stock` | 90,000 | 99.961 | 82, 259 | 108 |

These and the operations ran once each on another guest, whose host was contended. The vCPUs waited 217 s (number
keys, then binary keys on that cluster), 147 s (single table), 60 s (25 items), 15 s (2 KB items), 81 s (HTTP/1.1, then the stock client)
and 122 s (operations). The warm-up was 17 s, or 6 s for a second step. Every audit passed. In the table's order, 99.5, 98.1, 72.2, 99.1,
46.9, 96.7 and 98.0% of the hot transactions were on time. Goodput was 91,107/s with a single table and 18,911/s with 2 KB items.

Worse than in 0.1.0, for causes that were not isolated: 2 KB items (63.0% on time against 99.69%), a small `Scan` (33,800/s against
66,200), large `TransactWriteItems` (527/s against 686), unsuccessful large writes (3,555 against none) and the p50 of `DescribeTable` (320 ms against 64).

## `0f5cdb6` against `7f39cdd`

Alternating on new clusters with five loops. Every audit passed. Cells list the three runs in order.

    scripts/benchmark-one-machine.sh data --members 3000000 --rate 100000 --warmup-seconds 15 --seconds 15 \
      -- --members 3000000 --rate 140000 --warmup-seconds 8 --seconds 20 --threads 10

| commit | rate | goodput | within 1 s (%) | p50 (ms) | p99 (ms) | CPU µs |
| --- | --- | --- | --- | --- | --- | --- |
| `7f39cdd` | 100,000 | 92,898; 100,073; 99,847 | 92.862; 99.995; 99.999 | 125; 71.0; 64.9 | 5,001; 173; 161 | 97.3; 73.3; 62.6 |
| `0f5cdb6` | 100,000 | 99,951; 99,912; 100,027 | 99.999 each | 66.5; 65.8; 67.4 | 164; 162; 165 | 61.1; 59.7; 66.1 |
| `7f39cdd` | 140,000 | 124,312; 124,066; 129,599 | 88.7; 88.6; 92.5 | 127; 137; 137 | 5,001 each | 77.1; 77.8; 73.5 |
| `0f5cdb6` | 140,000 | 136,351; 127,207; 134,420 | 97.36; 90.9; 96.0 | 92; 113; 97 | 5,001 each | 66.0; 73.6; 68.4 |

## Release 0.1.0: the published figures

On 12 cores shared by all three sites, Wold sustains **110,000 transactions/s for three minutes at 79 to 81 CPU µs each**, with a
median latency of 70, 62 and 82 ms at the three sites. That rate has no margin: other hosts held 100,000/s but
[not 110,000/s](#against-the-baseline-010). At 40,000/s the medians are 44, 44 and 64 ms, and a transaction costs 191 µs.
Pipelined PostgreSQL, in turn on the same cores, did not sustain 40,000/s for three minutes. Its best 30 s run on such a machine was
70,000/s at 97 µs. The design's targets of 140,000/s and 48 µs are not met; [the journal](cpu-per-transaction.md) has the
cost of each stage.

[failover.md](../docs/operators/failover.md) has the figures under faults, [scale.md](../docs/operators/scale.md) those of larger clusters, and
[sizing.md](../docs/operators/sizing.md) what follows from them.

### Method (0.1.0)

[workload.md](../docs/contributors/workload.md) defines the purchase workload, goodput, the sustained rate and the audit. Every run here passed
its audit, except one over HTTP/1.1 that could not be audited. The commit is `6f17da2`, unless a section names `c44832f`, which
differs only in its retry hints. [The journal](measurements.md) has more columns and older figures.

- The machine is a KVM guest with 32 AMD EPYC vCPUs, 125 GiB and one virtual disk. An access that misses the 1 MiB L2
  cache takes about 180 ns on it, and identical runs differ by up to 20% with the load of the host.
- Each site is one node with 12 GiB and otherwise default settings, which give five loops. The nodes share cores 0-11 and the
  disk, and the generator has other cores. Round trips are 40, 60 and 80 ms. Requests are signed, over HTTP/2 without TLS.
- CPU per transaction is the user and system time of all three nodes. It includes the loops' fixed cost, so it is higher
  at low rates. Once the cores are 72% busy, the [loop period](loop-period.md) grows to 3 ms, which lowers that cost and
  raises the latency.
- Peer frames are compressed only between machines, so these CPU figures exclude that: 3.6 µs on a leader and 1 µs on a
  follower.

```sh
taskset -c 0-11 ./wold cluster start --dir data --nodes-per-site 1 --memory 12288
taskset -c 12-27 ./wold bench --cluster data/cluster.json --rate 110000 --warmup-seconds 34 --seconds 180 --threads 12 \
  --timeline sustained.csv
scripts/plot-timeline sustained.csv sustained.png
```

`scripts/benchmark-one-machine.sh` starts a cluster, runs the benchmark and removes the cluster in one command.

### Sustained rate (0.1.0)

6,000,000 members and 1,000,000 merchants. The rows ran in this order, each on a new cluster unless it says otherwise, and each of Wold's three-minute
runs had a compaction of about 70 s at every site. [PostgreSQL's configuration and driver](peers/README.md) are in the journal.

| system | offered per second | seconds | within 1 s: all, hot | CPU µs | p50 at a, b, c (ms) | p99 (ms) |
| --- | --- | --- | --- | --- | --- | --- |
| target | 140,000 | | 99.9% | 48 | | |
| PostgreSQL 18.6, pipelined | 48,000 | 180 | 37.1% | 512 | 2,253, 1,784, 1,128 | over 5,000 |
| Wold | 95,000 | 180 | 99.998%, 99.89% | 78 | 65, 60, 80 | 159 |
| PostgreSQL | 40,000 | 180 | 55.8% | 371 | 850, 889, 874 | over 5,000 |
| **Wold** | **110,000** | 180 | **99.991%**, 99.57% | **79** | 70, 62, 82 | 178 |
| PostgreSQL, with larger buffers and no checkpoint | 40,000 | 180 | 69.5% | 308 | 616, 682, 679 | up to 2,329 |
| **Wold**, profiled after its first 180 s | **110,000** | 212 | **99.986%**, 99.31% | **81** | 71, 63, 83 | 185 |
| Wold, `--http 1.1`, next on that cluster | 110,000 | 60 | collapsed | | | over 5,000 |
| Wold, `--http 1.1`, too short for a compaction | 85,000 | 28 | 99.995%, 99.76% | 112 | 69, 62, 82 | 170 |

- **No rate above 110,000/s was tried.** At that rate the nodes used 8.7 to 8.9 cores, and the leader's five loops were up to 80% busy.
- **PostgreSQL's sustained rate for three minutes was not found.** It is below 40,000/s, for a cause that was not isolated, and the
  CPU figures of its failed runs are no measure of its cost. For 30 s it has held 45,000/s at 189 µs and 52,000/s at 146 to 169 µs
  on this kind of machine, and once 70,000/s at 97 µs.
- **HTTP/1.1 does not sustain 110,000/s.** The generator reached its limit of 16,000 connections, requests timed out and were
  resent, and goodput fell below 10,000/s after 25 s. The generator did not learn every outcome within its 120 s, so that run has no
  audit. With 1,000,000 members, HTTP/1.1 also held [90,000/s for 15 s](#other-workloads-010).

![Goodput and p99 at 110,000 transactions/s](images/sustained.png)

### Against the baseline (0.1.0)

Each pair ran alternately on an idle machine of the same kind, three times each on new clusters, with 1,000,000 members. The
runs are too short for compaction in steady state. `baseline` is the first working version, and `1b87b39` precedes the third
round of tuning. `c44832f` differs from `6f17da2` only in its retry hints.

| commit | offered per second | seconds | within 1 s (%) | CPU µs | p50 at site a (ms) |
| --- | --- | --- | --- | --- | --- |
| `baseline` | 30,000 | 30 | 0.1, 98.7, 0.6 | collapsed, 209, collapsed | 5,001, 167, 5,001 |
| `89e1cd1` | 110,000 | 30 | 92.0, 80.8, 99.899 | 93, 111, 67 | 179, 5,001, 68 |
| `1b87b39` | 80,000 | 20 | 83.3, 100, 99.997 | 131, 122, 127 | 133, 48, 55 |
| `c44832f` | 80,000 | 20 | 99.949, 100, 99.996 | 103, 87, 82 | 58, 49, 59 |

- **`89e1cd1` missed 99.9% at 110,000/s in all three runs.** Its goodput was 101,100, 88,800 and 109,900/s, and the failures were
  mostly at site a, whose node used 5.4 cores in the first two runs. These runs have fewer members, and so more conflicts, than those
  of the sustained rate; the cause was not isolated. `6f17da2`, which differs by one placement rule for five replicas,
  [held 100,000/s](measurements.md#the-final-commit-against-the-baseline) three times with the same data set.
- The goodput of `baseline` was 38, 29,600 and 173/s. In its best run, only 39% of the hot transactions finished within 1 s.
- The host was contended during the second run of `89e1cd1` and the first of `1b87b39`.

### Twenty minutes at 40,000/s (0.1.0)

Commit `c44832f` on a new cluster with 6,000,000 members, and `--rate 40000 --seconds 1200 --threads 4 --tick-micros 250`. That is
36% of the sustained rate; the latency targets apply at 50%. Site c kept its files on tmpfs, to save disk space; a commit waits
only for sites a and b. For part of the run, fault checks used ten other cores and the same disk. Misses are bold.

| measure | result | target |
| --- | --- | --- |
| Within 1 s | All but 20 of 48 million, with no refusal or error | 99.9% |
| CPU per transaction | 191 µs; 192 µs in the last ten minutes, with a full and expiring ledger | |
| p50 at sites a, b, c: transactions | 43.8, 43.5, 63.7 ms | 45, 45, 65 |
| p50 at sites a, b, c: strong reads | 42.6, 42.6, 62.8 ms | 45, 45, 65 |
| p99 | 88 ms | 130 |
| Hot merchants | 99.998% within 1 s, **p99 312 ms** | 99.9%, 300 |
| p99.9 | 212 ms; 125 ms for ordinary transactions, whose maximum was 317 ms | no stall |
| Median p99.9 of the 100 ms intervals | 197 ms during the four compactions, 195 ms outside them | no stall |
| Resident memory in the last ten minutes | **Rising by 11 to 17 MiB per minute** on each node | flat |
| Ledger | 24.6 million tokens at 52 bytes each | 64 bytes |
| Disk | at most 23 to 30 GB per site | |
| Restart of the leader after `kill -9`, with 21 million tokens | ready in 9.97 s, on shared cores | 10 s |

**Memory is not flat within twenty minutes.** RocksDB's block cache is still filling with the filter and index blocks of the growing
store, by 10 to 12 MiB per minute. Its limit is 609 MiB on a 12 GiB node, which that rate would reach after about 50 minutes
(an extrapolation). The remaining 1 to 7 MiB per minute were not attributed.

| minute | resident at a, b, c (MiB of 12,288) | block cache at a, b, c (MiB) | ledger (MiB) |
| --- | --- | --- | --- |
| 0 | 5,593, 5,579, 5,539 | 17, 17, 18 | 24 |
| 5 | 6,272, 6,251, 6,253 | 106, 104, 104 | 610 |
| 10 | 6,957, 6,933, 6,969 | 171, 165, 166 | 1,209 |
| 15 | 7,020, 7,001, 7,045 | 225, 223, 224 | 1,210 |
| 20 | 7,157, 7,071, 7,132 | 280, 269, 273 | 1,240 |

The plot's two periods of higher p99 are those in which the loop period had grown, and p50 rose to about 55 ms. Their share in
the hot merchants' miss was not measured.

![Goodput and p99 over twenty minutes](images/long-run.png)

### Variants at half the rate (0.1.0)

Commit `6f17da2` at 47,500/s, with 1,000,000 members and `--tick-micros 250`, for 40 s each and in this order. Fewer members
cause more conflicts than above. Misses are bold.

| variant | within 1 s | p50 at a, b, c (ms) | strong reads (ms) | p99: all, ordinary (ms) | hot within 1 s, p99 (ms) | target for hot | CPU µs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| target for standard | 99.9% | 45, 45, 65 | 45, 45, 65 | 130 | | | |
| standard | 100% | 43.5, 43.2, **70.5** | 42.4, 42.4, **68.8** | **130.1**, 88 | 100%, **325** | 99.9%, 300 | 149 |
| `--variant skewed-hot` | 99.14% | 44.6, 44.0, 64.0 | 43.3, 43.0, 63.0 | 506, 97 | 56.7% | | 169 |
| standard | 100% | **46.4, 45.2, 65.2** | 44.4, 43.6, 63.6 | 127, 104 | 100%, **376** | 99.9%, 300 | 164 |
| `--variant no-jitter` | 99.999% | 46.3, 45.9, 64.1 | 44.1, 44.3, 63.0 | 127, 100 | 99.94%, 478 | 99% | 174 |
| `--variant single-table` | 99.997% | 57.8, 53.3, 73.3 | 51.6, 48.1, 68.2 | 153, 121 | 99.85%, 675 | 99% | 165 |
| new cluster with `--profile far` | 99.83% | 94.1, 91.0, 131.1 | 90.1, 86.9, 126.9 | 482, 261 | **91.5%** | 98% | 135 |
| the same cluster again | 99.90% | 88.4, 90.5, 123.3 | 86.1, 89.2, 122.4 | 467, 246 | **94.8%** | 98% | 145 |

- The probable cause of the misses is the [loop period](loop-period.md). A node whose cores are 72% busy lengthens it
  to 3 ms, and these runs are near that threshold. The period was not recorded.
- `skewed-hot` may move the p99 of ordinary transactions by 10%. Its 97 ms lie between the 88 and 104 ms of the standard runs.
- `--variant single-counter`, 1,000 clients without jitter on one item, commits 23.5 per second, against a target of 20.

### Other workloads (0.1.0)

One run of 15 s each, with 1,000,000 members. Rows marked * measured `6f17da2`, and the others `c44832f`. A node under less
load iterates more often, so compare CPU only between rows near their limits.

| options | rate | within 1 s | p50 at a, b, c (ms) | p99 (ms) | CPU µs |
| --- | --- | --- | --- | --- | --- |
| standard, HTTP/2, median of three runs of 30 s* | 100,000 | 99.998% | 64, 59, 79 | 183 | 63 |
| `--http 1.1` | 90,000 | 99.987% | 70, 62, 82 | 210 | 103 |
| `--key-type number` | 95,000 | 99.996% | 64, 60, 80 | 184 | 67 |
| `--key-type binary` | 95,000 | 99.998% | 60, 56, 78 | 166 | 66 |
| `--variant single-table`* | 80,000 | 99.968% | 68, 61, 81 | 226 | 84 |
| `--variant single-table` | 95,000 | **90.5%** | 181, 107, 126 | 5,001 | 101 |
| `--items 25`, which is 5.5 times the mean* | 11,666 | 100% | 46, 45, 65 | 194 | 717 |
| `--items 25`* | 14,000 | 99.976% | 64, 57, 83 | 338 | 476 |
| `--items 25` | 16,000 | **45.5%** | 5,001, 825, 922 | 5,001 | 1,205 |
| `--items 25`, next on that cluster | 13,600 | **26.3%** | 5,001 at each | 5,001 | 2,209 |
| `--item-bytes 2048`, 300,000 members | 23,333 | **99.80%** | 47, 46, 66 | 533 | 392 |
| `--item-bytes 2048`, 300,000 members | 30,000 | **99.69%** | 63, 59, 79 | 501 | 246 |

The target is 99.9%. With 25 items, goodput fell to half of the sustained rate or less under overload, and the cause was not
isolated. Each run with 2 KB items had one short period with late transactions, and evacuation failures and a full collection on one
node, with pauses of up to 87 ms.

[Another run](scale-runs.md#data-five-times-the-memory) has a data set of five times the memory.

### Bursts (0.1.0)

Commit `6f17da2` with `--variant burst --rate 90000 --burst-seconds 30 --seconds 40 --threads 14` and 1,000,000 members, three
runs each.

| factor | goodput during it (1,000/s) | target | refusals (1,000/s) | latency normal after (s) | target |
| --- | --- | --- | --- | --- | --- |
| 1.3 | 112.7, 115.5, 116.8 | 81 | 10.9, 3.9, 0 | **2.1, 3.2**, 1.5 | 2 |
| 3 | 91.1, 101.5, 96.6 | 78 | 282, 289, 285 | 1.0, 1.0, 1.2 | 2 |

- The goodput targets take 90,000/s as the sustained rate, and the second takes 1 µs for a refusal. The cluster sustains more,
  so the smaller burst barely overloads it. For a sustained rate of 110,000/s they would be 99,000 and 96,000/s, and one
  threefold burst would miss.
- After the smaller bursts, refusals ended at once. The cause of the two slow recoveries was not isolated.
- In the first 3 s of a threefold burst, goodput was only 20,000 to 56,000/s. The longest collector pause was 231 ms, and two of
  the three runs had a full collection.
- The generator dropped up to 0.7% of the arrivals in the threefold bursts.

### Other operations (0.1.0)

One run of `--variant operations --rate 2000 --seconds 2 --warmup-seconds 1 --threads 12` on a warm cluster of `c44832f`. Clients
are added until requests queue, so latencies, which cover all sites, are those near saturation. Small items have 100 bytes, with
4 in a batch or page. Large items have 16 KB, with 25 in a batch or page. CPU is per request, over three sites.

| operation | small: per second | p50, p99 (ms) | CPU µs | large: per second | p50, p99 (ms) | CPU µs |
| --- | --- | --- | --- | --- | --- | --- |
| `GetItem` | 276,000 | 50, 82 | 22 | 61,900 | 63, 350 | 149 |
| `BatchGetItem` | 83,100 | 120, 224 | 99 | 2,210 | 100, 152 | 2,922 |
| `TransactGetItems` | 90,300 | 118, 188 | 97 | 93 | 88, 117 | 21,016 |
| `Query` | 38,500 | 80, 151 | 287 | 1,560 | 107, 209 | 5,489 |
| `Scan` | 66,200 | 138, 210 | 167 | 1,180 | 118, 204 | 9,038 |
| `PutItem` | 256,000 | 59, 112 | 35 | 14,500 | 95, 261 | 716 |
| `UpdateItem` | 241,000 | 65, 141 | 36 | 19,600 | 83, 201 | 412 |
| `DeleteItem` | 303,000 | 51, 91 | 32 | 232,000 | 50, 82 | 37 |
| `BatchWriteItem` | 79,600 | 72, 154 | 130 | 600 | 114, 194 | 14,326 |
| `TransactWriteItems` | 84,800 | 92, 196 | 123 | 686 | 76, 166 | 11,199 |
| `DescribeTransaction` | 326,000 | 43, 72 | 28 | | | |
| `CancelTransaction` | 270,000 | 50, 88 | 34 | | | |

- Large `TransactGetItems` stayed far below saturation, at 2 cores, so its rate and CPU show neither its limit nor its cost.
- A small `Query` costs the most for its size. [The journal](gateway.md#other-operations) traces that to RocksDB's seek
  through the sorted runs.
- 1,223 small `TransactWriteItems` requests were unsuccessful, and no others. Most large `DeleteItem` requests find no item.
- The p50 of `DescribeTable`, `CreateTable` and `DeleteTable` is 64, 92 and 402 ms.

Reads of counters that each get 10 purchases/s at the same time all succeeded, and returned every item:

| read | p50, p99 (ms) |
| --- | --- |
| `GetItem`; `Query` | 54, 101; 60, 102 |
| `Scan` page | 85, 112 |
| `BatchGetItem` or `TransactGetItems` of 2; of 4 | 82, 106; 83, 107 |

## Release 0.1.0: sustained rate and twenty minutes

- The warm-up was 34 s, of which 10 s are at the full rate. Each system ran alone, except that the next cluster's start overlapped
  the previous one's audit, and at most the last 3 s of PostgreSQL's measured period.
- The third run lasted 212 s so that the profile would follow the three minutes. Its first 180 s had 99.992% within 1 s (hot 99.59%), and
  the rest, with the profiler and a second compaction, 99.955% (hot 97.8%) and all 51 refusals. That cluster had `-XX:+DebugNonSafepoints`.
  The other two runs had no refusal. Site a used 40 to 42 µs per transaction, and each other site 19 to 20.
- PostgreSQL had only been run for 30 s before. The guess after two failures was a checkpoint at `max_wal_size`, or tables that outgrew
  `shared_buffers`. The third run had 40 GB for the first, and 8 GB on the primary and 6 GB on the standbys for the second. Its log shows no
  checkpoint, and it still failed, so the guess was at best incomplete. The primary used 6.5 to 7.1 cores in all three. The driver has no
  timeline, so the time of the failure is unknown. No lower rate was tried.
- The HTTP/1.1 run began during a compaction, on a cluster with a nearly full ledger. The leader's loops were 86 to 88% busy, and it often
  did not answer `/metrics` within 2 s. The nodes together still answered about 170,000 requests/s with success, resends included,
  while the generator queued requests behind its 16,000 connections. So the collapse is at least partly the generator's. There was no
  election, and no mark remained. Another cluster started on the same cores while the generator settled its unknown outcomes,
  and site b was still answering 73,000 of those requests per second at the timeout.
- In the run of twenty minutes the leader made about 15,000 loop iterations per second, and 4,400 to 7,700 in parts of seconds 20 to 130
  and 960 to 985. Two log syncs per node on disk took 50 to 59 ms, at second 1,116. No loop stalled for 100 ms, and there was no election.
  Sites a, b and c used 86, 57 and 48 µs per transaction.
- The restart followed the audit, 80 s after the load, so an eighth of the tokens had expired. PostgreSQL's setup used the same cores for
  its first 3 s. The node admitted clients after 4 s, and then all its loops stalled for 5 s; what they did was not profiled. The earlier
  figure was 7.5 s, and each is one run.
- No metric has the block cache's size. An agent, attached before the run, called `Cache.getUsage` every 5 s. Rates of growth are least-squares
  slopes over the last ten minutes: 17.4, 14.9 and 10.9 MiB per minute resident, and 10.0, 11.8 and 9.8 in the cache. Each compaction
  returns some of the cache. The ledger added 30 MiB in the last two minutes.

| minute | a: resident MiB | block cache | b: resident | block cache | c: resident | block cache | ledger on a |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 5,593 | 17 | 5,579 | 17 | 5,539 | 18 | 24 |
| 1 | 5,696 | 36 | 5,679 | 34 | 5,673 | 34 | 136 |
| 2 | 5,860 | 52 | 5,838 | 50 | 5,842 | 51 | 264 |
| 3 | 5,953 | 68 | 5,935 | 68 | 5,936 | 68 | 358 |
| 4 | 6,111 | 89 | 6,086 | 88 | 6,091 | 88 | 459 |
| 5 | 6,272 | 106 | 6,251 | 104 | 6,253 | 104 | 610 |
| 6 | 6,344 | 99 | 6,336 | 100 | 6,355 | 99 | 704 |
| 7 | 6,448 | 117 | 6,446 | 116 | 6,459 | 115 | 798 |
| 8 | 6,569 | 134 | 6,548 | 132 | 6,569 | 132 | 892 |
| 9 | 6,840 | 150 | 6,832 | 152 | 6,846 | 149 | 1,120 |
| 10 | 6,957 | 171 | 6,933 | 165 | 6,969 | 166 | 1,209 |
| 11 | 6,973 | 189 | 6,949 | 183 | 7,013 | 187 | 1,212 |
| 12 | 6,998 | 205 | 7,042 | 168 | 7,040 | 218 | 1,210 |
| 13 | 6,953 | 188 | 6,934 | 189 | 6,984 | 187 | 1,210 |
| 14 | 6,998 | 209 | 6,974 | 202 | 7,023 | 203 | 1,211 |
| 15 | 7,020 | 225 | 7,001 | 223 | 7,045 | 224 | 1,210 |
| 16 | 7,050 | 242 | 7,014 | 237 | 7,060 | 237 | 1,210 |
| 17 | 7,020 | 229 | 7,025 | 254 | 7,032 | 224 | 1,211 |
| 18 | 7,056 | 247 | 7,050 | 274 | 7,050 | 244 | 1,211 |
| 19 | 7,111 | 267 | 6,996 | 254 | 7,083 | 261 | 1,214 |
| 20 | 7,157 | 280 | 7,071 | 269 | 7,132 | 273 | 1,240 |

## Release 0.1.0: failovers

- Six nodes had 99.952%, 99.996% and 99.983% within 1 s at 70,000, 85,000 and 100,000/s, in this order on one cluster, at 101, 101 and 91 µs.
  Hot merchants had 97.6%, 99.8% and 99.2%. Those 10 s had no compaction, so 80,000/s may be more than 80% of what six nodes hold for minutes.
- A kill and its return took 33 to 83 s, against the expected 28, so the first cluster fitted only five. The other two ran pauses and isolations.
  No lower rate was run, so these figures do not show whether the [changes against throttling](failover.md#throttling-after-a-failover-and-during-a-return)
  fixed the returns at 40,000/s.
- The restarted nodes warmed up in 12 to 18 s, and snapshots took the rest of each return. In the slowest, the count of installed snapshots stayed
  at about 20 for 24 s while the loops of sites a and b did not lag. We did not isolate that pause.
- The clusters with pauses and isolations answered 308,000 and 162,000 requests with a server error, and the cluster with kills none.
  Over the whole load, 92.8% and 84.5% were final within 1 s on the first two clusters.

## The final commit against the baseline

`d662eea` at 30,000/s and `89e1cd1` at 110,000/s ran alternately on an idle 32-vCPU guest, each run on a new cluster. The warm-up was
30 s with `--threads 4` for `d662eea`, and 27 s with `--threads 12` for `89e1cd1`. Every audit passed.

    CLIENT_CORES=12-27 scripts/benchmark-one-machine.sh data --members 1000000 --merchants 300000 --seconds 30 \
      --rate 110000 --warmup-seconds 27 --threads 12

| commit | goodput (/s) | within 1 s (%): all; hot | at a, b, c (%) | p99 (ms) | refusals | cores: all, site a | vCPU wait for the host (s) |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `d662eea` | 38 | 0.1; 0.03 | 0.1, 0.2, 0.1 | 5,866 | 1,547,699 | 10.3, 4.4 | 9 |
| `89e1cd1` | 101,052 | 92.0; 66.1 | 77.8, 99.1, 99.0 | 5,001 | 670,088 | 9.4, 5.4 | 10 |
| `d662eea` | 29,587 | 98.7; 38.5 | 98.8, 98.7, 98.6 | 1,697 | 0 | 6.2, 3.2 | 0.3 |
| `89e1cd1` | 88,840 | 80.8; 49.2 | 45.2, 98.7, 98.5 | 5,001 | 935,384 | 9.9, 5.4 | 76 |
| `d662eea` | 173 | 0.6; 0.04 | 0.6, 0.6, 0.5 | 5,464 | 1,635,302 | 10.6, 4.3 | 1 |
| `89e1cd1` | 109,917 | 99.899; 98.3 | 99.76, 99.97, 99.97 | 308 | 25,459 | 7.3, 4.1 | 0.6 |

We expected 110,000/s to hold, as it had for three minutes with 6,000,000 members and a 34 s warm-up. It did not hold in any run. The goodput
falls with the wait for the host, and 5.4 cores suggest that the leader's five loops were saturated. The effects of the host, the
smaller data set and the shorter warm-up were not separated. `d662eea` had 10 s less warm-up than in the earlier comparison, which may
explain its second collapse.

That earlier comparison ran the same way on another guest; [the next section](#release-010-comparisons-variants-and-bursts)
has its details. `d662eea` missed 99.9% because only 43% of its hot transactions finished within 1 s.

| commit | offered per second | seconds | within 1 s (%) | CPU µs | p50 at site a (ms) |
| --- | --- | --- | --- | --- | --- |
| `d662eea` | 30,000 | 30 | 0.1, 98.8, 98.8 | collapsed, 187, 194 | 5,001, 156, 159 |
| `6f17da2` | 100,000 | 30 | 99.998, 99.996, 99.998 | 61, 72, 63 | 63, 66, 64 |

## Release 0.1.0: comparisons, variants and bursts

These are the details of the manual's runs of `c44832f` and `6f17da2`. They used three idle 32-vCPU guests, with the servers on cores
0-11, the generator on 12-27, 1,000,000 members, 300,000 merchants and `-Xlog:gc`. The warm-up was 27 s, of which 8 s are at the
full rate; `d662eea` had 40 s. Every audit passed, and no node stopped.

| commit, rate | server cores | p99 (ms) | hot within 1 s (%) | hot p99 (ms) | leader's median pause (ms) |
| --- | --- | --- | --- | --- | --- |
| `1b87b39`, 80,000 | 8.7, 9.7, 10.1 | 5,001, 135, 167 | 71.1, 100, 99.83 | 5,001, 373, 692 | 28, 20, 22 |
| `c44832f`, 80,000 | 8.2, 7.0, 6.5 | 602, 146, 165 | 98.75, 99.997, 99.80 | 1,085, 416, 665 | 19, 17, 19 |
| `d662eea`, 30,000 | 10.1, 5.6, 5.8 | 5,444, 1,361, 1,387 | 0.01, 43.7, 42.4 | over 5,000 | 24, 24, 24 |
| `6f17da2`, 100,000 | 6.1, 7.2, 6.3 | 183, 195, 182 | 99.91, 99.79, 99.88 | 657, 736, 663 | 21, 23, 21 |

- At 80,000/s the median CPU fell from 127 to 87 µs, by 31%, and the ranges do not overlap. In the two undisturbed pairs, p50 rose
  by 2 to 4 ms at site a and by 5 ms at sites b and c.
- The vCPUs waited 251 s for the host in the first run of `1b87b39`, and at most 15 s on any other cluster. The first run of
  `d662eea` collapsed on a quiet host.
- Each cluster of `c44832f` continued with other workloads: 25 items and `operations`; HTTP/1.1, number and binary keys;
  `single-table` and 2 KB items. Each cluster of `6f17da2` at 100,000/s continued with the two bursts.
- 25 items collapsed at 16,000/s, and again at 13,600/s on the same cluster, with 248,000 and 342,000 refusals, 4.6 to 5.0 cores
  on the leader, and no pause over 85 ms. That cluster directly followed the contended run. A new cluster of `6f17da2` on another guest
  held 14,000/s, with 1.36 attempts per ordinary commit, against 1.22 at 11,666/s. Retries after conflicts may feed the overload; we did
  not isolate the cause. `operations` ran on the cluster that had collapsed.
- `single-table` at 95,000/s had 319,000 refusals, with 5.1 cores on a leader that has five loops.
- 2 KB items had 17,752 and 10,947 refusals. In the first run site b had six evacuation failures and a full collection, and in the
  second the leader had four and one.
- The variants followed a first run of 5 s at the same rate, which met every latency target: p50 44.6, 43.9 and 63.9 ms, p99
  127 ms, and hot p99 281 ms. The 40 s runs used 6.4 to 8.3 cores. In the first standard run only site c was slow, by 7 ms, which
  fits one node with the long loop period. No pause exceeded 29 ms in the 40 s runs.
- On `far`, hot transactions took 2.9 and 2.7 attempts per commit. The simulator's 97.5% for the corrected hints
  ([retry-slots.md](retry-slots.md)) did not carry over to these clusters, which gave 91.5 and 94.8%.
- At `--rate 2000` there are four hot counters, so reads of ten were not measured again.

The G1 options of `c8b8c5c` had only been tried with small heaps. On 12 GiB nodes they do not prevent evacuation failures in a
threefold burst. Each cell is one run, over the three nodes:

| burst | longest pause (ms) | evacuation failures | full collections | goodput in the first and second 3 s (1,000/s) | dropped by the generator | its p99 lag (ms) |
| --- | --- | --- | --- | --- | --- | --- |
| 1.3 | 78, 53, 35 | 0, 0, 0 | 0, 0, 0 | 115, 116; 115, 111; 115, 117 | 0, 0, 0 | 2, 2, 1 |
| 3 | 231, 127, 94 | 5, 4, 0 | 1, 1, 0 | 20, 56; 56, 108; 30, 96 | 24,756, 59,388, 8,896 | 219, 24, 21 |

Recovery is judged on p90. After a threefold burst, the worst p99 of a 100 ms interval was still 1.4 to 1.5 s in the second
second, and at most 210 ms in the fourth.

## Comparisons, variants and bursts before the last tuning for 0.1.0

Commit `1b87b39`, unless another is named.

### Against the baseline

The first working version, `d662eea`, and `0ae9309` ran alternately on another, idle machine of the same kind,
three times each. With 1,000,000 members and runs too short for a compaction, rates are higher than above.

| commit | offered per second | seconds | within 1 s | CPU µs | p50 at site a (ms) |
| --- | --- | --- | --- | --- | --- |
| `d662eea` | 30,000 | 20 | 17.8%, 98.3%, 20.1% | 1,809, 215, 1,598 | 5,001, 165, 5,001 |
| `d662eea`, next on the same cluster | 35,000 | 10 | 98.7%, 98.8%, 98.6% | 182, 184, 189 | 187, 175, 202 |
| `0ae9309` | 80,000 | 20 | 100% in each | 123, 125, 121 | 47, 48, 47 |
| `0ae9309`, next on the same cluster | 100,000 | 10 | 100.000% in each | 106, 105, 107 | 51, 51, 51 |

### Variants at half the rate

One run of 15 s each at 35,000/s, with 1,000,000 members and `--tick-micros 250`. Fewer members cause more conflicts than
above. The first run on a cluster is marked *.

| variant | within 1 s | p50 at a, b, c (ms) | p99: all, ordinary (ms) | hot within 1 s, p99 (ms) | target for hot | CPU µs |
| --- | --- | --- | --- | --- | --- | --- |
| target | 99.9% | 45, 45, 65 | 130 | | | |
| standard* | 100% | 45.1, 44.5, 64.5 | 158, 133 | 99.98%, 436 | 99.9%, 300 | 238 |
| `--variant skewed-hot` | 99.2% | 44.7, 44.2, 64.3 | 290, 89 | 60.1% | | 231 |
| `--variant no-jitter` | 100% | 45.1, 44.6, 64.6 | 101, 89 | 99.98%, 453 | 99% | 230 |
| `--variant single-table` | 99.999% | 48.1, 47.0, 67.0 | 153, 134 | 99.93%, 538 | 99% | 249 |
| cluster with `--profile far`* | 99.84% | 87.9, 87.3, 127.2 | 477, 252 | 92.2% | 98% | 229 |

- Strong reads in the standard run had a p50 of 43.5, 43.3 and 63.4 ms, against the same targets.
- `skewed-hot` may move the p99 of ordinary transactions by 10%. It equals that of the next run, which has no skew, and
  is below that of the standard run.
- `--variant single-counter`, 1,000 clients without jitter on one item, commits 22.8 per second, against a target of 20.

### Other workloads

One run of 8 s each, with 1,000,000 members, on the same cluster.

| options | rate | within 1 s | p50 at a, b, c (ms) | p99 (ms) | CPU µs |
| --- | --- | --- | --- | --- | --- |
| standard, HTTP/2 | 70,000 | 99.999% | 54, 51, 71 | 155 | 132 |
| `--http 1.1` | 70,000 | 100% | 50, 49, 69 | 142 | 148 |
| `--http 1.1` | 85,000 | 99.96% | 67, 57, 77 | 384 | 128 |
| `--key-type number` | 70,000 | 100% | 50, 48, 68 | 140 | 144 |
| `--key-type binary` | 70,000 | 100% | 48, 47, 67 | 135 | 136 |
| `--items 25`, which is 5.5 times the mean | 11,666 | 100% | 47, 46, 66 | 200 | 735 |
| `--item-bytes 2048`, 300,000 members | 23,333 | 99.08% | 53, 52, 72 | 965 | 383 |

[sizing.md](scale-runs.md#data-five-times-the-memory) has a data set of five times the memory.

### Bursts

`--variant burst --rate 70000 --burst-seconds 30 --seconds 40 --threads 12`, with 1,000,000 members, one run each.

| factor | goodput during it | target | refusals | latency normal after | target |
| --- | --- | --- | --- | --- | --- |
| 1.3 | 82,816/s | 63,000/s | 22,617/s | 1.0 s | 2 s |
| 3 | 95,854/s | 62,000/s | 155,021/s | 5.4 s | 2 s |

The second target is 90% of the sustained rate that remains if a refusal costs 1 µs. After the threefold burst, refusals
ended within 1 s and p99 was 132 ms in the next second. A brief rise of latency in the sixth second sets the 5.4 s.

### Other operations

One run of `--variant operations --rate 5000 --clients 256 --operation-seconds 1` with 1,000,000 members. Latency is the
median over all sites. These closed-loop rates are far below saturation, so they say little about CPU cost.

| operation | p50, small (ms) | p50, large (ms) |
| --- | --- | --- |
| `GetItem` | 42 | 41 |
| `Query` | 43 | 85 |
| `BatchGetItem`, `TransactGetItems`, `Scan` | 82 to 84 | 84 to 86 |
| `PutItem`, `UpdateItem`, `DeleteItem` | 43 | 42 |
| `BatchWriteItem` | 43 | 46 |
| `TransactWriteItems` | 44 | 47 |
| `DescribeTransaction`, `CancelTransaction` | 42, 43 | |
| `DescribeTable`, `CreateTable`, `DeleteTable` | 61, 86, 388 | |

Reads of counters that each get 10 purchases/s at the same time all succeeded, and returned every item:

| read | p50, p99 (ms) |
| --- | --- |
| `GetItem`, `Query` | 62 to 63, 109 |
| `Scan` page | 87, 115 |
| `BatchGetItem` or `TransactGetItems` of 2, 4, 10 | 87, 116; 89, 119; 90, 123 |

## From 6ad1f28 to 1b87b39

`6ad1f28` and `1b87b39` ran alternately on an idle 32-vCPU guest, three times each: 70,000/s,
1,000,000 members, a 26 s ramp and 15 s measured, with the servers on cores 0-11. Every audit passed.

| commit | CPU µs | within 1 s (%) | p50 at site a (ms) | p99 (ms) | hot p99 (ms) |
| --- | --- | --- | --- | --- | --- |
| `6ad1f28` | 159.9, 148.5, 150.6 | 95.93, 99.999, 99.97 | 57.4, 48.8, 52.0 | 5,001, 137, 204 | 5,001, 519, 928 |
| `1b87b39` | 136.3, 136.5, 137.0 | 100, 100, 100 | 46.6, 46.7, 46.8 | 132, 131, 132 | 333, 333, 330 |

The median CPU fell by 9%, which is less than the sum of the gains that the single changes showed. A loop that is less
busy iterates more often, so some saved time probably returns as the cost of iterations: the same code takes 137 µs at
70,000/s, 123 at 80,000/s and 106 at 100,000/s, on 9.6, 9.8 and 10.6 cores.

## Sustained rate, twenty minutes and failovers before the last tuning for 0.1.0

The nodes had six loops.

### Sustained rate of `0ae9309`

6,000,000 members and 1,000,000 merchants. The rows ran in this order, and the system that was not being measured stayed
up without load. [PostgreSQL's configuration and driver](peers/README.md) are in the journal.

| system | offered per second | seconds | within 1 s | CPU µs | p50 at sites a, b, c (ms) |
| --- | --- | --- | --- | --- | --- |
| target | 140,000 | | 99.9% | 48 | |
| Wold | 80,000 | 8 | 99.985% | 122 | 68, 59, 79 |
| Wold | 90,000 | 8 | 81.5% | 131 | 122, 80, 97 |
| PostgreSQL 18.6, pipelined | 52,000 | 30 | 86.2% | 227 | 246, 269, 289 |
| Wold | 80,000 | 60 | 99.997% | 119 | 52, 49, 69 |
| PostgreSQL | 52,000 | 30 | 19.8% | 1,033 | 3,207, 1,473, 1,176 |
| Wold, during a compaction, and profiled for 40 s | 80,000 | 60 | 93.2% | 135 | 90, 69, 89 |
| PostgreSQL | 45,000 | 30 | 100% | 189 | 55, 95, 115 |
| **Wold**, new cluster, PostgreSQL stopped | **70,000** | 180 | **100.000%** | **139** | 49, 47, 67 |

The last row had no refusal, a p99 of 110 ms, and a compaction in its last 45 s. 80,000/s held only without one.

PostgreSQL has done better on such machines: 52,000/s at 146 to 169 µs in earlier runs, and 70,000/s at 97 µs on
another day. Wold has not matched that CPU figure.

### Twenty minutes at 40,000/s, with `1b87b39`

A new cluster with 6,000,000 members, and `--rate 40000 --seconds 1200 --threads 4 --tick-micros 250`. That is 57% of the
sustained rate, so this run is also the main measurement of latency. Site c kept its files on tmpfs, to save disk space; a
commit waits only for sites a and b. In the first eight minutes, fault runs used 16 other cores and the same disk.

| measure | result | target |
| --- | --- | --- |
| Within 1 s | 100.000% of 48 million, with no refusal or error | 99.9% |
| CPU per transaction | 196 µs; 202 µs in the last ten minutes, with a full and expiring ledger | |
| p50 at sites a, b, c: transactions | 44.6, 44.2, 64.0 ms | 45, 45, 65 |
| p50 at sites a, b, c: strong reads | 43.1, 43.0, 63.0 ms | 45, 45, 65 |
| p99 | 89 ms | 130 |
| Hot merchants | 100.000% within 1 s, p99 283 ms | 99.9%, 300 |
| p99.9 | 197 ms; 126 ms for ordinary transactions, whose maximum was 238 ms | no stall |
| Median p99.9 of the 100 ms intervals | 197 ms during the four compactions, 192 ms outside them | no stall |
| Resident memory of the leader | **7.47 to 7.92 GB in the last ten minutes, still rising**, of 12.9 GB configured | flat |
| Ledger | 24.5 million tokens at 53 bytes each | 64 bytes |
| Disk | at most about 19 GB per site | |
| Restart of the leader after `kill -9`, with 21 million tokens | ready in 7.5 s, on shared cores | 10 s |

### Failovers of `1b87b39`

Commit `1b87b39`. Six nodes share 12 cores of a 32-vCPU KVM guest, with round trips of 40, 60 and 80 ms, 1,024 shards and
1,000,000 members, at 40,000/s. That is 73% of the 55,000/s that an earlier commit held for 8 s with six nodes, so
less than the target's 80%. Each fault ran ten times, for 3 s, and every audit passed. The table has the worst value of each column.

| fault | commits resumed (ms) | marks gone (ms) | within 1 s while down: all, hot | leaders back (s) | errors before the return, during it |
| --- | --- | --- | --- | --- | --- |
| target | 1,000 | 1,500 | 99.9%, 98% | | 0 during it |
| kill a node | 801 | 1,047 | 95.4%, 56% | 29 | 4,044; 244,634 |
| kill the site | 821 | 1,125 | 98.3%, 78% | 35 | 148,268; 493,407 |
| pause a node | 849 | 1,007 | 98.9%, 46% | 6.7 | 5,952; 0 |
| pause the site | 894 | 1,099 | 99.4%, 68% | 6.6 | 383; 0 |
| isolate a node | 889 | 1,145 | 99.0%, 53% | 6.4 | 0; 0 |
| isolate the site | 992 | 1,170 | 99.4%, 72% | 6.4 | 0; 0 |
| the four first failovers among these | 825 | 1,125 | 98.3%, 46% | | |

Both time targets held in all 60 runs. The shares within 1 s missed their targets in all but one run, which reached 99.9%
overall, and 14 of the 20 returns after a kill throttled clients. The "while down" period is only the last 1.5 s of each fault.

The pauses and isolations ran while another cluster served 40,000/s on the machine's other cores and the same disk. The
first two kills overlapped with that cluster's audit and restart.

### Details of these figures and the variants

- The plan was three runs of 60 s at the sustained rate. The second failed at 80,000/s, so the third ran at 70,000/s and
  for 180 s. The headline therefore rests on one run, and rates between the two were not tried. The failed run had its first
  refusals 10 s before the profiler was attached. Its cluster also had `-XX:+DebugNonSafepoints`.
- The overloaded runs used only 9.6 and 10.1 of the 12 cores. What limited them was not isolated.
- In the comparison with `d662eea`, that commit reached 99.9% at neither rate, because only about 40% of its hot
  transactions finish within 1 s. Two of its three first steps collapsed, and each cluster recovered for the second step.
  The vCPUs waited under 1 s per run for the host.
- The variants ran on one cluster in the order standard, `skewed-hot`, `no-jitter`, `single-table`, `single-counter`,
  standard at 70,000/s, both bursts, number and binary keys, HTTP/1.1, 25 items, 2 KB items, `operations`. Compactions probably fell
  into some of them, and we did not record which. The standard run's p99 was 91 ms in its first 4 s, and 239 ms in its
  worst 2 s.
- With 1,000,000 members, close to 1% of the ordinary transactions meet a conflict, so their p99 jumps between about 90 and
  130 ms.
- The `far` cluster ran on cores 16-27, with its generator on 28-31, beside the other cluster without load.
- The run with 2 KB items had 32,207 refusals. Its cause was not isolated.
- The run of twenty minutes was expected to need up to 30 GB per site, more than the disk had for three, so site c's files
  were on tmpfs. It needed 19 GB. Site c used 52.5 µs per transaction, against 54.9 at site b and 88.4 at site a. The half
  that overlapped with fault runs and the other half had the same p50 and p99, and a p99.9 of 198 and 195 ms.
- In that run the leader's resident memory was 5.9 GB at the start, 7.5 GB when the ledger was full, and 7.9 GB at the end,
  and the followers' grew alike. The cause of the last 0.4 GB was not isolated, and the run is too short to show its end.
- The restart followed the audit, 90 s after the load, so a seventh of the tokens had expired. A restarting node of another
  cluster was allowed to use the same cores.
- The returns after a kill were uneven. In the first cluster, six of the first nine had no error, and the last four had
  175,000 to 493,000 each, from about when its first compaction was due. In the second, all seven had 4,000 to 114,000.
  Neither cause was isolated. The sustained rate of six
  nodes was not measured again.

## Earlier failover figures

Six nodes share six cores of a busy 32-vCPU KVM guest, with round trips of 40, 60 and 80 ms, 256 shards and 300,000
members, at 16,000/s. Each fault ran three times, for 3 s, and every audit passed. The table has the worst value of each
column.

| fault | commits resumed (ms) | marks gone (ms) | within 1 s while down: all, hot | leaders back (s) | errors during the return |
| --- | --- | --- | --- | --- | --- |
| target | 1,000 | 1,500 | 99.9%, 98% | | 0 |
| kill a node | 676 | 935 | 80.8%, 52% | 40 | 22,277 |
| kill the site | 532 | 804 | 99.7%, 84% | 47 | 19,281 |
| pause a node | 780 | 1,025 | 98.7%, 63% | 6.4 | 0 |
| pause the site | 780 | 1,012 | 99.5%, 74% | 6.3 | 0 |
| isolate a node | 924 | 1,202 | 95.2%, 53% | 6.4 | 0 |
| isolate the site | 1,359 | 2,453 | 99.4%, 70% | 6.5 | 0 |
| the three first failovers among these | 780 | 1,025 | 80.8%, 52% | | |

The slow site isolation followed a stall; the other two took 771 ms or less. A drain and restart of a leader node at
18,000/s caused no error, in one run. With 1,024 shards at 15,000/s, four pauses and isolations of the site resumed
within 1,015 ms, and their marks were gone within 1,247 ms; the first of them throttled 50,000 requests.

## Earlier sustained rate

These runs precede the tuning between 6ad1f28 and 1b87b39. 6,000,000 members and 1,000,000 merchants. The first seven rows ran alternately, in this order, with other work on the
machine's remaining cores. [PostgreSQL's configuration and driver](peers/README.md) are in the journal.

| system | offered per second | seconds | within 1 s | CPU µs | p50 at sites a, b, c (ms) |
| --- | --- | --- | --- | --- | --- |
| PostgreSQL 18.6, pipelined | 45,000 | 30 | 100% | 177 | 54, 94, 114 |
| Wold | 80,000 | 60 | 99.914% | 133 | 53, 50, 70 |
| PostgreSQL | 52,000 | 30 | 100% | 169 | 56, 96, 116 |
| Wold | 80,000 | 60 | 99.999% | 129 | 50, 48, 68 |
| PostgreSQL | 60,000 | 30 | 50.5% | 359 | 2,654, 867, 672 |
| Wold | 80,000 | 180 | 99.045% | 138 | 54, 51, 71 |
| PostgreSQL | 52,000 | 30 | 100% | 146 | 53, 93, 113 |
| Wold, new cluster | 70,000 | 180 | 99.981% | 150 | 50, 48, 68 |

The rate depends on the rest of the machine. While test suites and fault runs loaded its other 16 cores, only 80 to 85% of
70,000/s finished within 1 s.

PostgreSQL's best run on such a machine, on another day, was 70,000/s at 97 µs. Wold has not matched that CPU figure.

The cause of the slow period after 145 s was not isolated.

## Earlier run of twenty minutes at 40,000/s

This run followed the last row on the same cluster. From its seventh minute, test suites kept the machine's other cores busy.

| measure | result | target |
| --- | --- | --- |
| Within 1 s | 99.81%; every failure fell into one overload of about 30 s | 99.9% |
| CPU per transaction | 226 µs | |
| p50 at sites a, b, c: transactions | 46.3, 45.5, 65.5 ms | 45, 45, 65 |
| p50 at sites a, b, c: strong reads | 44.5, 44.2, 64.2 ms | 45, 45, 65 |
| p99 | 184 ms overall; 88 to 106 ms in 16 of the 20 minutes | 130 |
| Hot merchants | 99.3% within 1 s, p99 747 ms | 99.9%, 300 |
| Resident memory of the leader | 8.90 to 8.93 GB in the last ten minutes | flat |
| Ledger | 24.6 million tokens at 53 bytes each | 64 bytes |
| Restart of a follower after `kill -9`, with 22 million tokens | ready in 4.8 s | 10 s |

Latency rises about every five minutes, when the three sites' disk use shows a large compaction. The overload fell into
the last of those periods. Its cause was not isolated from the other work on the machine.

## Earlier reads of hot counters

Before the read rule of [multi-shard-reads.md](multi-shard-reads.md), with 10 purchases/s on each counter:

| read | p50, p99 (ms) | result |
| --- | --- | --- |
| `GetItem`, `Query` | 61 to 63, 106 | all succeed |
| `Scan` page | 85, 110 | all succeed |
| `BatchGetItem` of 2, 4, 10 | 103, 233; 133, 359; 330, 393 | returns 2.0, 3.8 and 7.0 items on average, and the rest as unprocessed |
| `TransactGetItems` of 2, 4 | 103, 267; 138, 584 | none and 2 of about 450 are cancelled |
| `TransactGetItems` of 10 | 421, 707 | **about 60% are cancelled**: it needs a moment at which none of its items is marked |

## Earlier variants

All runs below are of commit `8bb4532`, unless marked `d662eea`, in the [baseline's conditions](baseline.md#conditions). Every
audit passed. Latencies are in milliseconds, and CPU is in microseconds per transaction.

One run each, on an otherwise idle 32-vCPU KVM guest whose vCPUs waited at most 6 s per cluster for the host. Rows with
the same number ran in order on one cluster. Each cluster's first row had a 24 s warm-up, and later rows 2 to 4 s. Each
row measured 8 s, except `single-counter` (6 s) and `burst` (20 s). Cluster 1's first row is, for example:

    taskset -c 0-11 ./wold cluster start --dir data --nodes-per-site 1 --memory 12288
    taskset -c 12-23 ./wold bench --cluster data/cluster.json --members 1000000 --merchants 300000 \
      --rate 37500 --warmup-seconds 24 --seconds 8 --threads 4

`--threads` was rate / 14,000 + 2, but 6, 8 and 10 for HTTP/1.1, 5 for `--items` and 6 for `--item-bytes`. Cluster 2 adds
`--profile far`. Cluster 6 has the default options, so two nodes per site.

| cluster | options | rate | within 1 s (%) | p50 at a / b / c | p99 | ordinary p99 | hot within 1 s (%) | hot p99 | CPU | cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | | 37,500 | 100 | 46.2 / 45.3 / 65.3 | 195 | 185 | 99.98 | 511 | 220 | 8.2 |
| 1 | `--variant skewed-hot` | 37,500 | 99.18 | 45.8 / 45.1 / 65.2 | 229 | 102 | 58.15 | 5001 | 222 | 8.3 |
| 1 | `--variant no-jitter` | 37,500 | 99.999 | 45.7 / 45.1 / 65.1 | 128 | 91 | 99.97 | 453 | 222 | 8.3 |
| 1 | `--variant single-counter` | 23.3 commits/s | | | | | | | | 4.7 |
| 1 | `--variant single-table` | 37,500 | 100 | 46.4 / 45.4 / 65.4 | 130 | 93 | 100 | 451 | 225 | 8.4 |
| 2 | | 37,500 | 99.65 | 86.1 / 85.4 / 125.4 | 397 | 179 | 82.68 | 3138 | 229 | 8.6 |
| 2 | `--deadline-ms 1000` | 37,500 | 99.86 | 85.9 / 85.2 / 125.2 | 311 | 180 | 92.78 | 1072 | 223 | 8.4 |
| 4 | `--http 1.1` | 30,000 | 100 | 45.2 / 44.7 / 64.7 | 96 | 89 | 100 | 324 | 263 | 7.9 |
| 4 | `--http 1.1` | 45,000 | 99.999 | 46.7 / 45.9 / 65.9 | 132 | 99 | 99.96 | 417 | 216 | 9.7 |
| 4 | `--http 1.1` | 60,000 | 99.999 | 50.3 / 48.5 / 68.5 | 145 | 131 | 99.93 | 604 | 177 | 10.6 |
| 5 | | 60,000 | 99.52 | 48.7 / 47.3 / 67.4 | 551 | 495 | 96.65 | 5001 | 172 | 10.3 |
| 5 | `--items 25` | 11,000 | 99.997 | 48.2 / 46.9 / 66.9 | 205 | 199 | 99.84 | 687 | 842 | 9.3 |
| 5 | `--key-type number` | 60,000 | 100 | 47.7 / 46.6 / 66.6 | 134 | 102 | 100 | 418 | 167 | 10.0 |
| 5 | `--key-type binary` | 60,000 | 100 | 47.2 / 46.2 / 66.2 | 133 | 99 | 99.98 | 382 | 163 | 9.8 |
| 5 | `--item-bytes 2048 --members 300000` | 20,000 | 100 | 46.4 / 45.9 / 66.0 | 131 | 96 | 100 | 362 | 449 | 9.0 |
| 6 | | 40,000 | 100 | 47.4 / 46.4 / 66.4 | 132 | 97 | 100 | 395 | 245 | 9.8 |
| 6 | | 55,000 | 99.997 | 51.3 / 49.2 / 69.3 | 145 | 129 | 99.85 | 614 | 195 | 10.7 |

- Strong reads at 37,500/s had a p50 of 44.5 / 44.2 / 64.2, and 84.6 / 84.2 / 124.3 on the `far` profile.
- The first rows of clusters 1 and 5 have worse tails than the later ones, and the latter had 53,728 refusals. The
  warm-up may be too short; we did not isolate the cause. So cluster 1's first row is a poor reference for `skewed-hot`.
- HTTP/1.1 sustained the highest rate tried, so its limit is unknown.
- The servers use 8.2 cores at 37,500/s and 10.3 at 60,000/s. Compare CPU per transaction only at equal load.

Cluster 3 ran `--variant burst --rate 75000 --burst-seconds 15 --seconds 20`, with the generator on cores 12-31.

| `--burst-factor` | `--threads` | goodput in the burst (/s) | recovery | refusals | no reply | dropped | generator's p99 lag |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1.3 | 9 | 85,468 | 800 | 1,690,692 | 0 | 0 | 7 |
| 3 | 18 | 16,392 | 4,300 | 7,826,168 | 536,270 | 1,242,290 | 549 |

At 3 times the generator was saturated, so that row does not measure the servers alone. Only 5 s followed the burst.

## A comparison with the baseline that failed

These runs alternated on another such guest, but its host was contended. The baseline did not sustain 30,000/s, as it
does on a quiet host, so the figures show neither commit's capacity. Cells list the three runs in order. The vCPUs waited
56, 252 and 119 s for the host in the runs of `d662eea`, and 455, 334 and 87 s in those of `8bb4532`.

    data="--members 1000000 --merchants 300000 --seconds 8"
    first="$data --warmup-seconds 24 --rate 30000 --threads 4"
    step="$data --warmup-seconds 4 --rate"
    scripts/benchmark-one-machine.sh data $first -- $step 35000 --threads 4   # baseline
    scripts/benchmark-one-machine.sh data $first -- $step 37500 --threads 4 --tick-micros 250 \
      -- $step 75000 --threads 7 -- $step 90000 --threads 8

| commit | rate | goodput (/s) | within 1 s (%) | CPU |
| --- | --- | --- | --- | --- |
| `d662eea` | 30,000 | 0; 14,083; 0 | 0; 47.0; 0 | none; 587; none |
| `d662eea` | 35,000 | 34,275; 872; 1 | 98.2; 2.5; 0.003 | 209; 10,725; 9,750,000 |
| `8bb4532` | 30,000 | 25,777; 21,247; 29,964 | 85.7; 70.6; 99.999 | 306; 381; 284 |
| `8bb4532` | 37,500 | 21,378; 35,029; 34,166 | 57.1; 93.2; 91.1 | 340; 250; 287 |
| `8bb4532` | 75,000 | 20,879; 53,311; 42,186 | 27.9; 71.1; 56.3 | 306; 175; 222 |
| `8bb4532` | 90,000 | 20,510; 35,406; 40,650 | 22.8; 39.3; 45.2 | 307; 231; 222 |

With too little CPU, the baseline's goodput fell to about 0 in four of six measurements. That of `8bb4532` stayed above
20,000/s in all twelve.

## Against the baseline on a loaded machine

`d662eea` at 30,000/s and 28a7e2f at 70,000/s ran alternately on cores 0-11, three times each (1,000,000 members, a 26 s
ramp, 10 s measured), while test suites and fault runs loaded cores 16-31. Every audit passed.

| commit | within 1 s (%) | CPU µs per transaction |
| --- | --- | --- |
| `d662eea` | 0.1, 0.001, 0.000 | no goodput |
| 28a7e2f | 85.5, 79.5, 80.0 | 162, 165, 171 |

This shows the overload control, not the speed: the baseline collapses where the later commit still finishes 56,000/s in
time.

## 2 KB items in turn with 7f39cdd

The run with 63% on time suggested a regression, which three alternating pairs on new clusters did not confirm. They ran
`--members 300000 --item-bytes 2048 --rate 30000 --warmup-seconds 8 --seconds 15`, and every audit passed.

| commit | within 1 s, % | CPU µs |
| --- | --- | --- |
| 7f39cdd | 98.982, 99.999, 100 | 230, 267, 265 |
| 3737e3b | 100, 100, 100 | 273, 267, 263 |
