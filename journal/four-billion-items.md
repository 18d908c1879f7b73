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

96 servers and 12 generators, 960 shards, default settings. [The manual](../docs/scale.md#four-billion-items) has the result and the command. It was the first attempt.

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

**Hot merchants were three quarters of the late purchases.** The worst five minutes (99.914%, hot 97.2%) began when the hosts withheld about a third of a core from two leaders.
Those shed leaders to site b, and their weights fell, so replicas of 4 million items also moved during the run.
