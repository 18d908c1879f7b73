# Where the time goes on 48 cores

**Without a fault, 48 cores carry 150,000 purchases/s to 60 million accounts, at 131 busy µs and 894 bytes between sites each.** The target of 100 µs is missed.
**The site's loss, its return and a starved leader each miss their limits by 9 to 70 times.**

This is one run of commit 23250068, with default settings, exclusive tables and TLS. Sites a and b had three six-core machines each, and site c three of four cores.
They were KVM guests (Zen 4) on a tunnelled network, with round trips of 40, 60 and 80 ms. The audit passed. Each of six generators ran:

    ./wold bench --cluster cluster.json --members 60000000 --rate 150000 --warmup-seconds 40 --seconds 750 --threads 2 \
      --phases 30,60,300,305,370,450,480,540,690,700 --phase-factors 0.667,0.833,1,1,1,1,1,1,1,1.5,1 --gateways 3 \
      --connections 1 --tick-micros 5000 --load-concurrency 600 --generator I/6 --site SITE --run-id ID --timeline FILE

## Periods

A period's *cost* is its purchases without an outcome in 1 s, over 150,000/s. Percentiles are means of those of each 100 ms.

| seconds | state | on time: all, hot | p50, p99 ms | cost; limit |
| --- | --- | --- | --- | --- |
| 0 to 30, 30 to 60 | 100,000/s, and 125,000/s | 100%, 100% | 123, 245 and 129, 261 | 0 |
| 60 to 318 | No fault | **99.955%, 99.9%** | 144, 325 | 0.12 s |
| 318 to 331 | The leader site is cut off, at 321 | 15%, 8% in its first 5 s | over 3,000 | **4.5 s**; 0.5 |
| 331 to 391 | The rest of its outage | 95%, **90%** | 303, 1,437 | 3.0 s |
| 391 to 470 | It returns | 90.9%, 80% | 484, 1,483 | **7.2 s**; 0.1 |
| 470 to 495 | Six busy processes run on a leader for 20 s | 81%, 76% | 882, 1,707 | **4.8 s**; 0.1 |
| 530 to 590 | A leader is killed, and started after 10 s | 99.974%, 99.4% | 199, 446 | 0.02 s; 0.2 |
| 590 to 690 | No fault, and the ledger fills | **99.999%, 100%** | 141, 330 | 0 |
| 690 to 700 | 225,000/s | 98.0%, 96% | 186, 1,247 | 0.3 s |

## A purchase

`wold trace` over 20 s without a fault, in ms. Each cell is the typical purchase, and the slowest 1%.

| stage | site a | site b | site c |
| --- | --- | --- | --- |
| Least: a round trip to the nearest other site | 40 | 40 | 60 |
| Hops between gateway and coordinator | 26, 33 | 82, 87 | 103, 106 |
| A hot item's wait for the other votes | 0, 102 | 0, 104 | 0, 100 |
| Hops between coordinator and participant | 28, 30 | 30, 29 | 30, 27 |
| Sync and replication | 73, 71 | 0, 71 | 0, 72 |
| Reply after a notice | 0 | 20, 0 | 21, 0 |
| Gateway, queue and vote | under 1 | under 1 | under 1 |
| **Total** | **127, 244** | **132, 291** | **154, 305** |

The typical purchase takes three times the limit, and nearly all of the excess is the [cycle](one-cycle.md): 14 ms per hop at a period of 10 ms. The slowest are hot, and need a second round.

## The machines

Core time per purchase in seconds 61 to 316, in µs:

| | site a | site b | site c | all | 0.5.0 on 80 cores |
| --- | --- | --- | --- | --- | --- |
| Computing: event loops | 44 | 17 | 17 | 78 | 94 |
| Sending: link threads | 7 | 2 | 2 | 11 | 35 |
| Sending: kernel and tunnel | 9 | 7 | 10 | 25 | 80 |
| Disk: log; checkpoints and compaction | 1; 4 | 1; 4 | 1; 4 | 2; 11 | 22 |
| Collector, compiler, other | 2 | 1 | 1 | 3 | 5 |
| **Busy** | 66 | 31 | 35 | **131** | 235 |
| Withheld by the host | 3 | 3 | 1 | 7 | 35 |
| Idle | 47 | 84 | 43 | 174 | 246 |
| Bytes sent to other sites, compressed and with TLS | 761 | 67 | 67 | **894** | |
| Frames, and syncs, of a node per second | 507, 100 | 309, 100 | 306, 99 | | |

- **Busy time is 3.3 times the limit of about 40 µs** ([how it is counted](time-breakdown-of-0.5.0.md)). The last column ran on other machines.
- The kernel samples busy time at its ticks, which can miss work that follows a fixed period: one follower showed no kernel time. All time that is neither idle nor withheld is 138 µs. The threads' times are exact.
- All peer traffic, inside sites too, is 2,100 bytes before compression. No account missed the cache.

## What stands in the way

- **The loops, at 78 µs.** A leader's profile is flat: coordinator 8%, items and their packing 10%, participant 7%, codec 6%, messages 5%, HTTP 4%, cache 4%. Longer periods save little more.
- **Why the last were last: a new leader has no reserve.** Leaders are 55% busy, but took over with cold code: in the first 5 s of the cut, site b spent 9 µs per purchase on the compiler and 3.5 on the collector,
  and its loops waited for a core for 40% as long as they ran. Within 3 s they were saturated and transferred leaders to site c's smaller machines. The outage then had 20 s at 99.99%, and overloaded again.
- **Moves amplify an overload.** After the return, peers sent 50% more bytes per purchase for 80 s, and 200 elections ran. One starved leader caused 239 elections and 1.1 million refusals on an otherwise healthy cluster. These were not profiled.
- Nearly all late purchases without a fault fell in seconds 88 to 97. No node logged a stall or refused a request then, and the cause is unknown.

Not run: the full fault schedule, packet loss, stock clients, `single-table`, streams and backups.
