# Four billion items

## Problem

The largest cluster had held 340 million items, most of them in a table that no transaction touched and no audit read.
Four billion items take 500 GB in each site. With 24,450 MiB free on each machine, that is 32 machines per site and 126 million items on each.

All machines here are two-core KVM guests (AMD EPYC, 8 GiB) on shared hosts, with TLS and round trips of 40, 60 and 80 ms. Each figure is one run.

## Loading and auditing

| question | options | choice |
| --- | --- | --- |
| Row content | Random, or a function of member and index | The function. A repeated batch then adds no row, so the count is exact and a load can resume |
| Where the loader runs | On generators, or beside the followers | Beside the followers, which parse the requests: 300 bytes of JSON per row then cross no network |
| Audit | Return every row (1 TB of JSON); `Select=COUNT` in a second scan; one scan with a filter | The filter. Nodes read every row, count the history, and return the purchases' rows and one history row in 256 |

A leader loads 170,000 rows/s at 4.2 µs of its loop each, of which LZ4 for its two followers takes 1.0. That gives 12 minutes, so it was left alone.
Every member has 66 rows. Real histories would be uneven, and their largest statements are not measured here.

## Limits found on three machines

One node per site held 30 shards and 125.7 million items, and was offered 4,700 purchases and 32 statements per second.

| limit | before | after |
| --- | --- | --- |
| **Old files stayed uncompressed.** Merges compress only once the store takes a third of its space, and no later merge reaches rows that are never overwritten | 18,470 to 19,490 MiB, or 80 to 82% of the disk with the log. No node would have accepted another replica | 15,020 to 15,730 MiB. The load took 775 s instead of 740, on other machines |
| **The cache was preloaded with history.** After an idle start no table is known to be insert-only, and the first shard's events filled the cache (82a6a96) | 6,900 misses/s, and 2,500 after 80 s; read threads at 18 to 27% of a core | 44 misses/s; 5 to 9%, mostly for statements |
| **The audit kept its first placement.** It began seconds before the leaders returned, and sent every page through the second site | 260,000 rows/s | 640,000 during a repair; 950,000 on an idle cluster whose leaders had not moved |
| **Sixteen snapshots shared one window** (cf3ac8a) | No shard finished for six minutes, and the spilled log reached 1,116 MiB | Three at a time; the first three took 80 s |
| **The snapshot rate was limited for each peer,** but a dead node's replicas go to up to 30 peers from one leader (aa5f277). Three targets, at 7,000/s | The leader had 5 to 27% of a core idle; p50 76 to 91 ms, and 89 purchases failed in 70 s | 58 to 89% idle; p50 54 to 60 ms, and none failed. The repair takes 2.3 times as long |

In the first run of the last row, the leaders also changed sites, because the three targets were labelled with a site that they were not in. The 20 s around that change are left out.

Two limits were found by reading the code, and have tests but no measurement:

- **Item expiry.** A pass over 125 million rows takes seven hours. All tables shared one pass, and a leader change restarted it at a shard's first row, so the last rows might never be read.
  Passes are now independent, and start at a random hash.
- **Spilling needed 4.9 GiB of free space,** and the leader had fallen to 5.8 during a repair. Without spilling, the log that follows a long snapshot is dropped. It now needs 3.2 GiB.

## Wrong guesses

- **The key filter was expected to fail first.** At 126 million keys in 224 MiB, all 44 disk reads per second together are 0.6% of the checks that an event is absent. A node listened 3 s after its first log line.
- **Index pages** are about 2% of the rows, and their cache has 336 MiB for 26 GB. Purchases hardly need them, and a statement costs about five disk reads.
- **A rebuild was expected to disturb purchases.** While an emptied node received 23 MiB/s of compressed rows for ten minutes, 99.998% were on time, and the audit passed.

## The full run

96 servers and 12 generators, 960 shards, default settings. [The manual](../docs/operators/scale.md#four-billion-items) has the result and the command. It was the first attempt.

- **Load.** 64 loaders ran beside the followers, with `--load-only --load-concurrency 510`, at up to 5.5 million rows/s in all. The fastest took 604 s, the median 727 s and the slowest about 950 s.
  All servers were then killed, and started on 17c26f0.
- **Audit.** Each generator counted 357 million items, in 199 to 290 s. It found 265,454,593 event rows and exactly 3,960,000,000 history rows.

| mean per machine, over the 20 minutes | site a, leading | site b | site c |
| --- | --- | --- | --- |
| Event loop; its wait for a core | 0.48; 0.27 cores | 0.31; 0.19 | 0.30; 0.17 |
| The tunnel and other processes | 0.59 | 0.56 | 0.54 |
| Withheld by the host | 0.07 | 0.08 | 0.06 |
| Idle | 0.67 | 0.90 | 0.96 |
| Disk requests that read, per second | 164 | 25 | 23 |

**The data size cost little.** A leader's read threads took 0.04 cores, its checkpoints and merges 0.03, and about 50 item reads per second missed the cache. Sorted files grew from 15,120 to
16,650 MiB per node. A leader's resident memory was 2,879, 3,360, 3,752 and 3,759 MiB after each five minutes.

**Hot merchants were three quarters of the late purchases.** The worst five minutes (99.914%, hot 97.2%) came while the hosts withheld up to a third of a core from two leaders.
Those shed leaders to site b, and their weights fell, so replicas of 4 million items also moved during the run.

## Faults

A second run of 1,100 s used the same processes. Three machine failures were not planned: two servers of site c during and after the first audit, and one generator at about second 400.
The two servers had 3.7 GiB resident, like all others. Their shards were rebuilt on the rest of site c in 12 and 14 minutes, partly during this run.
Until about second 580, the network tunnel was in a mode that delays the first packet to a peer that has been idle. That may have slowed the first two faults.

Without that generator the offered load was 137,500/s, and the benchmark could not finish. The table has the results that ten other generators had stored in `bench_control`; none of their replies or statements showed a violation.
A one-second run then audited the store: balances and counters matched all 494,498,212 event rows, and the history was complete. It lacked the second run's replies, so **it would not have found a commit that was lost as a whole**.

| seconds | event | within 1 s: all, hot | p50, p99 ms | longest gap of a key range |
| --- | --- | --- | --- | --- |
| 0 to 29 | Two repairs in site c | 99.960%, 98.0% | 124, 325 | 0.1 s |
| 29 to 40 | A leader is killed at 31, and started | 99.753%, 93.8% | 128, 535 | 0.9 s |
| 40 to 117 | It catches up and warms up | 99.847%, 93.0% | 129, 437 | 0.3 s |
| 117 to 130 | Another leader's machine is destroyed at 120 | 99.411%, 90.0% | 132, 703 | 1.3 s |
| 130 to 400 | Its repair starts at 150 | 99.662%, 87.6% | 140, 559 | 1.1 s |
| 400 to 750 | Repair, at 137,500/s | 99.859%, 94.3% | 134, 421 | 0.6 s |
| 750 to 900 | Repair | 99.910%, 95.7% | 135, 377 | 0.2 s |
| 900 to 949 | Repair; another leader sheds shards | 99.853%, 96.0% | 134, 433 | 0.3 s |
| 949 to 960 | Site a is cut off at 951, with 9 or 10 shards unrepaired | 93.378%, 59.7% | 186, over 5,000 | 1.1 s |
| 960 to 990 | Site b leads | 99.356%, 67.8% | 179, 743 | 0.1 s |
| 990 to 1,030 | Site a returns at 991, and leads again within 20 s | 99.322%, 83.4% | 148, 795 | 0.3 s |
| 1,030 to 1,060 | Repair | 99.943%, 97.1% | 132, 347 | 0.1 s |
| 1,060 to 1,100 | Repair; it ends at about 1,210, without load | 99.955%, 97.8% | 128, 333 | 0.1 s |

Over the whole run, 99.89% of the ordinary purchases and 99.97% of the statements were on time. The restarted node listened after 10 s, and its warm-up under load took two minutes.
At the end, the disks of sites a and c were 79% full on average, so another repair would have needed a new machine.

## What is left

- **One leader sends a whole repair.** A node's shards are contiguous and share their other replicas, so 30 receivers had one sender, with a quarter of a core idle.
  Site c's replica could send half, and stored blocks could be sent without decompressing them.
- **The start of a repair costs more than the death.** In seconds 150 to 153, 4 to 8% of the purchases were late. That was not profiled.
- **The log is spilled for shards that still wait for their snapshot.** The sender's file reached 2,112 MiB.
- A generator that fails ends the benchmark without a report.
