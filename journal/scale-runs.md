# Scale and sizing runs of 0.1.0

All machines here are KVM guests (AMD EPYC) on shared hosts, with round trips of 40, 60 and 80 ms, TLS and default settings. Their
network is tunnelled on their own cores, which costs about as much CPU as Wold; CPU figures count Wold's processes alone. Processors
differ by up to a factor of two. Each figure is one run of commit `6f17da2` unless another is named, and every audit passed.

## The peak on real machines

With 150,000 transactions/s offered for 20 minutes, goodput was **149,865/s, and 99.91% were final within 1 s**. The audit covered
60 million accounts and 280 million event rows. About 94 million tokens were live.

The servers were six machines per site with eight cores each: **144 cores against a target of 48**. Wold used 45 of them, 299 µs per
transaction. Each of six generators ran:

    ./wold bench --cluster cluster.json --members 60000000 --rate 150000 --warmup-seconds 45 --seconds 1275 --threads 2 \
      --connections 1 --tick-micros 2000 --load-concurrency 560 --run-id peak --generator I/6 --site SITE --timeline peak.csv

| seconds | state | goodput/s | within 1 s: all, ordinary, hot | p50 / p99 ms |
| --- | --- | --- | --- | --- |
| 0 to 1,200 | undisturbed | 149,865 | 99.91%, 99.999%, 95.5% | 91 / 225 |
| 1,220 to 1,225 | **leader site cut off** | 126,160 | 87.2%, 87.8%, 55% | 102 / 262 |
| 1,225 to 1,253 | site still down | 148,549 | 99.01%, 99.999%, 51% | 155 / 983 |
| 1,253 to 1,275 | site back | 149,278 | 99.14%, 99.89%, 62% | 135 / 927 |

Percentiles are medians over intervals of 100 ms.

![Goodput and p99 over the run, including its 45 s of warm-up](experiments/peak/release-0.1.0.png)

- **The margin is small.** Successive five minutes had 99.79, 99.98, 99.98 and 99.89%. Nearly all late transactions are at hot merchants.
- **After the site loss, every shard committed again within 1.2 s**, half of them within 0.7 s.
- **A machine that loses two or three cores to its host costs 5 to 15% of the goodput** while it leads; it then
  [sheds leaders](../docs/contributors/replication.md#who-may-lead). In this run the worst leader lost 0.6 core on average.

Fewer cores did not reach 99.9%, because a leader's tunnel saturates before Wold does:

| server cores | machines per site | result |
| --- | --- | --- |
| 96 | 4 with 8 cores | 96.5, 99.55 and 99.87% in successive 30 s, on an earlier commit and without an audit |
| 48 | 8 with 2 cores | Sustains 24,000/s, and has 99.75% at 40,800/s |

[The journal](peak-on-real-machines.md) has every run, and [sizing.md](../docs/operators/sizing.md) the costs.

## 1,000 one-core machines

With 150,000 transactions/s offered for five minutes, goodput was **148,016/s, and 98.7% were final within 1 s, against a target of 99.9%**.
The median was 315 ms. Hot merchants had 41% and are nine tenths of the late transactions: a message inside a site passes three relays, so only
two or three attempts fit in a second.

The commit was `89e1cd1`. Each site had 256 machines with shards and 49 [relay](../docs/contributors/architecture.md#paths-between-nodes) machines, all with three
nodes and 4 GiB: 2,745 nodes. 84 machines generated the load, and one ran `wold check --cluster`, which found no violation in 25,193 replies.

    ./wold deploy --hosts hosts.txt --dir large    # lines of "HOST SITE 3", and "HOST SITE 3 3" for relays
    ./wold bench --cluster cluster.json --members 60000000 --rate 150000 --warmup-seconds 45 --seconds 400 --threads 1 \
      --connections 1 --tick-micros 8000 --gateways 9 --run-id large --generator I/84 --site SITE

**The cluster held 60 million accounts but only 213 million items, not 4 billion.** Filler rows loaded at 4.2 million per second, for
15 s. The rest would have taken another 15 minutes of all the machines.

| event | commits resumed on every shard within | goodput |
| --- | --- | --- |
| Nine machines destroyed, one of them a relay | 2.8 s | At least 128,000/s in each second |
| Their repair, from 30 s later | 2.8 s | Below 110,000/s for 7 s and again for 6 s, and once 9,000/s |
| The leader site cut off, 62 s after the first fault | 5.6 s | None for 5 s, and 104,000/s from 10 to 20 s after the cut |

The run ended 5 s after the site returned, before goodput had recovered. `scripts/sample-host` and `scripts/merge-samples` gave these medians:

| measure | idle | at 150,000/s: leader site | other sites |
| --- | --- | --- | --- |
| Time to form | 66 s after the last start | | |
| Cores of a node with shards | 0.033 | 0.126 | 0.086 |
| Cores of its machine, with the tunnel | 0.19 | 0.64 | 0.49 |
| Cores of a relay machine | 0.22 | 0.59 | 0.49 |
| Resident memory of a node with shards | 527 MiB | 593 MiB | 592 MiB |
| Its peer connections | 31 | 27 | 25 |
| A replica of the metadata group: cores, connections | 0.042, 135 | 0.039, 118 | the same |

The idle column covers 15 s just after the cluster formed. Under load there were fewer than 0.05 elections per second.
[The journal](thousand-machines.md) has the design and the rehearsals.

## Efficiency by cluster size

Up to 96 machines, each has two cores and 8 GiB, and a run lasts 30 s with 25,000 accounts per machine.

| server machines | offered per machine | goodput/s | within 1 s: all, hot | p50 / p99 ms | CPU µs per transaction |
| --- | --- | --- | --- | --- | --- |
| 6 | 250/s | 1,500 | 100%, 100% | 53 / 117 | 1,564 |
| 24 | 250/s | 5,993 | 99.99%, 99.7% | 75 / 159 | 1,529 |
| 96 | 250/s | 23,955 | 99.86%, 93% | 138 / 343 | 1,375 |
| 915 with one core | 164/s | 148,016 | 98.68%, 41% | 315 / 2,100 | 1,782 |
| 6 | 500/s | 3,003 | 99.999%, 99.9% | 65 / 155 | 889 |
| 24 | 500/s | 11,993 | 99.98%, 99.2% | 80 / 190 | 782 |
| 96 | 500/s | 47,705 | 99.42%, 71% | 175 / 625 | 736 |
| 6 | 1,000/s | 6,000 | 99.998%, 99.9% | 68 / 195 | 451 |
| 24 | 1,000/s | 23,982 | 99.92%, 96% | 98 / 284 | 404 |
| 96 | 1,000/s | 91,424 | 95.3%, 36% | 295 / 5,001 | 430 |
| 6 | 2,500/s | 14,918 | 99.64%, 83% | 105 / 545 | 224 |
| 24 | 1,700/s | 40,711 | 99.75%, 87% | 119 / 462 | 266 |

A node's CPU hardly depends on its load, because its loop iterates as often as the cores allow. So CPU per transaction follows
the rate per machine, and the cost of a larger cluster shows as latency: [messages take more hops](../docs/contributors/architecture.md#paths-between-nodes),
and purchases at hot merchants miss the deadline first. **Prefer few large machines.**

## Latency on separate machines

One node per site with eight cores, 1,000,000 members, and a generator in each site. This cluster sustained 30,000/s; 60,000 and 80,000/s
had 99.77 and 99.67%. Runs lasted 20 to 60 s. The tunnel's hops come on top of [the figures on one machine](../docs/operators/benchmarks.md), and **the latency targets are missed.**

| variant, offered/s | p50 at a, b, c (ms) | p99 (ms) | hot within 1 s, p99 (ms) |
| --- | --- | --- | --- |
| target | 45, 45, 65 | 130 | 99.9%, 300 |
| standard, 10,000 | 46.1, 47.0, 66.2 | 139 | 99.98%, 432 |
| standard, 30,000 | 48.1, 48.4, 67.3 | 154 | 99.99%, 431 |
| its strong reads | 46.1, 46.7, 65.8 | | |
| `no-jitter`, 30,000 | 50.9, 49.8, 67.8 | 156 | 99.88% (target 99), 591 |
| `single-table`, 30,000 | 52.8, 50.8, 78.7 | 278 | 99.77% (target 99), 672 |
| `far` on four cores, 15,000 | 98.7, 95.2, 136.1 | 537 | 86.3% (target 98) |

- `skewed-hot` moved the p99 of ordinary transactions from 136 to 138 ms, and `single-counter` committed 22.1/s.
- Bursts of 1.3 and 3 times 60,000/s had a goodput of 77,400 and 87,600/s. Latency was normal after 6.4 and 5.4 s, against a target of 2 s.

## Growing, healing and shrinking

One cluster of two-core machines went through these steps in seven minutes, at 2,000 transactions/s with a million accounts
and 1% duplicate tokens. `wold check --cluster` ran beside it, and found no violation in 54,170 replies. A failed transaction is one
for which the client gave up.

| step | seconds measured | p50 / p99 ms | p99 over its usual value | later than 1 s | failed |
| --- | --- | --- | --- | --- | --- |
| Steady, 6 machines | 40 | 61 / 132 | | 0 | 0 |
| Double to 12 machines | 90 | 69 / 182 | 1.4 | 0.02% | 0 |
| Replace a destroyed node of the leader site | 100 | 67 / 281 | **2.1** | 0.06% | 11 |
| Rebuild the destroyed third site on 4 new machines | 90 | 62 / 185 | 1.4 | 0.09% | 0 |
| Shrink to 6 machines | 90 | 80 / 229 | 1.7 | 0.05% | 0 |

The replacement narrowly misses the target of twice the usual p99. Purchases at hot merchants are 2% of the load and so decide p99, and
their marks last twice as long until the dead node is replaced ([placement.md](../docs/contributors/placement.md#leaders)). From the rebuild on, the third
site's clients used another site.

## Sizing

The figures are single runs of the [purchase workload](../docs/contributors/workload.md) on KVM guests (AMD EPYC) on a tunnelled network,
with TLS and round trips of 40, 60 and 80 ms. CPU is that of Wold's processes; the tunnel used about as much again.
Size the first two sites alike, because the second leads after a failover. [scale.md](../docs/operators/scale.md) has the latencies.

## By rate

Measured at 150,000 transactions/s on 18 nodes, with all 60 million accounts in the row caches.

| resource | per transaction | at 150,000/s |
| --- | --- | --- |
| CPU, leader site (6 nodes) | 119 µs | 17.9 cores |
| CPU, the other sites (6 nodes each) | 90 µs | 13.5 cores |
| token ledger, per site | 56 bytes per token, for ten minutes | 5.3 GB for 94 million tokens, conflicts included |
| log writes, per site, on an earlier commit | 1.1 KB | 160 MB/s |
| store growth before compaction, per site, estimated | 550 bytes | 83 MB/s |
| sent to peers, leader site | 3.3 KB | 500 MB/s |
| sent to peers, each other site | 370 bytes | 55 MB/s |

These bytes are before compression. Between machines, frames of 1 KB or more are compressed with LZ4, which about halves
a busy leader's traffic for about 4 µs per transaction there and 1 µs in each other site. Compression precedes TLS, so the
size of peer traffic depends on the items' content.

Fewer, larger nodes need less: 52, 27 and 26 µs with one per site at 80,000/s. Compaction adds up to one core per node while it runs.
A node on a machine with 32 GiB had about 10 GiB resident.

Each loop sends a frame to each replica peer in each iteration, even at a low rate, and a node sends at most 6,000 frames/s to
[all other nodes](../docs/contributors/architecture.md#paths-between-nodes). Where the network limits packets per second, use few large nodes.

## By item count

One node per site held 98 million accounts and 2 million merchant rows. Each machine had 8 cores, and 4 GiB for the
node and the page cache together (`memory_mib = 2800`, `loops = 4`). The hypervisor may have cached the disk.

| measure | value |
| --- | --- |
| store on disk, on an earlier commit | 9.7 GB, or 97 bytes per item |
| resident memory of a node, mean | 1.8 GiB |
| loading, from one generator | 105,000 items/s |
| clients in the leader site, 60 s at 5,500/s | 100.000% within 1 s, p50 49 ms, p99 93 ms |
| the same at 7,500/s, the highest rate tried | goodput 7,489/s: 100.000% within 1 s, p50 48 ms, p99 93 ms |
| CPU per transaction at 7,500/s: leader, followers | 440 µs; 167 and 132 µs |

With event rows the store is larger: 329 million items and a full ledger took about 146 bytes per item. A full
compaction briefly needs a second copy; [storage.md](../docs/contributors/storage.md#memory) has the rule for free space.

## Data five times the memory

One node per site held 48 million accounts and 2 million merchant rows. Each machine had 4 cores, and 900 MiB for the node and the
page cache together (`memory_mib = 560`, `loops = 1`). The data was loaded with more memory; then the nodes were restarted with an
empty page cache. The hypervisor may have cached the disk.

```sh
./wold bench --cluster cluster.json --members 48000000 --merchants 1000000 --rate 2500 --warmup-seconds 50 --seconds 120
```

| measure | value |
| --- | --- |
| store on disk | 4,740 MiB per node, or 5.3 times its memory |
| peak resident memory of the leader | 631 MiB |
| at 2,500/s, audited | 99.999% within 1 s; p50 57, 58 and 77 ms at sites a, b and c; p99 128 ms |
| CPU per transaction: leader, followers | 557 µs; 174 and 149 µs |

The highest rate was not searched for. At this low rate the followers' figure is mostly the fixed cost of their loops.
On an earlier commit a transaction had 3.2 to 3.8 cache misses, each of which cost 85 to 100 µs of CPU, half of it in the kernel, and 6 KB
from the disk. Budget one core in each of the first two sites for every 10,000 misses per second.

## Four billion items: an extrapolation

**Nothing in this table was run.** It multiplies the figures above, for 150,000 transactions/s, per site.

| per site | accounts fit in memory | no working set fits |
| --- | --- | --- |
| based on | 18 nodes, 340 million items | 3 nodes, 100 million items |
| nodes | 8, with 500 million items each | 40, with 100 million items each |
| memory | 256 GiB | 160 GiB |
| live data, at 146 bytes per item | 580 GB | 580 GB |
| disk, at four times the live data | 2.3 TB | 2.3 TB |
| cores in the leader site, without the network or headroom | 18, plus more compaction | 66 to 92 |
| random reads in the leader site | few | 570,000/s |

The first column assumes that the key filter stays selective, at about 0.55 keys per byte. The
second needs 120 nodes, and latency [grows with the node count](#efficiency-by-cluster-size).
