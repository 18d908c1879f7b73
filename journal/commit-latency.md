# Commit latency, step by step

## Problem

The [baseline](baseline.md) replicates `Begin`, the votes and `Decision` one after another. That takes three round trips,
plus one to the leader site for a remote client, and holds marks for two. At 10 purchases/s on one counter, over 40% of
the hot transactions miss 1 s. [commit-protocol.md](commit-protocol.md) has the design; this entry measures it.

| commit | step |
| --- | --- |
| `d662eea` | The sequential form (the [baseline](baseline.md)) |
| `a0e9c18` | The parallel form, with early release |
| `9a83b63` | Replies from the client's site, for transactions and reads |
| `0e9a250` | Retry slots, and hot items prepared in shard order |

Each commit enables one step and changes nothing else.

## Method

Alternating runs on an otherwise idle 32-vCPU KVM guest, in the [baseline's conditions](baseline.md#conditions), with
1,000,000 members and 300,000 merchants. The first two commits alternated in one guest, the last two in another. Each ran
three times at 10,000/s, which has 20 hot merchants. Only the last two ran the variants. Every audit passed.

    data="--members 1000000 --merchants 300000 --rate 10000"
    scripts/benchmark-one-machine.sh data $data --warmup-seconds 20 --seconds 15 \
      -- $data --variant single-table --warmup-seconds 5 --seconds 10 \
      -- $data --variant single-counter --warmup-seconds 2 --seconds 6

## Results

Latencies are in milliseconds, as medians of three runs; "a / b / c" are the sites. Lists give each run in order.

| | sequential | parallel | site replies | retry slots |
| --- | --- | --- | --- | --- |
| p50, a / b / c | 132.4 / 172.7 / 192.8 | 45.6 / 86.0 / 106.0 | 45.7 / 45.2 / 65.2 | 45.6 / 45.1 / 65.1 |
| p99, a / b / c | 625 / 858 / 1033 | 103 / 188 / 226 | 106 / 111 / 151 | 91 / 91 / 130 |
| overall p99 | 962, 680, 848 | 176, 126, 138 | 127, 119, 109 | 93, 92, 127 |
| read p50, a / b / c | 43.3 / 83.6 / 103.6 | 44.1 / 84.5 / 104.5 | 44.2 / 43.9 / 63.9 | 44.1 / 43.8 / 63.8 |
| read p99, a / b / c | 52 / 95 / 112 | 49 / 89 / 109 | 50 / 49 / 69 | 50 / 48 / 68 |
| hot within 1 s (%) | 52.8, 60.1, 56.7 | 97.6, 98.0, 97.7 | 98.1, 97.6, 98.5 | 99.6, 100, 99.4 |
| hot p99 | 5108, 5091, 5116 | 1606, 1395, 1666 | 1456, 1794, 1360 | 516, 416, 799 |
| hot attempts per commit | 4.38, 4.02, 4.18 | 1.88, 1.80, 1.85 | 1.91, 1.93, 1.82 | 1.64, 1.61, 1.72 |
| CPU µs per transaction | 387, 337, 357 | 326, 345, 332 | 384, 344, 332 | 335, 320, 365 |
| `single-table`, hot within 1 s (%) | | | 97.9, 98.0, 98.6 | 99.95, 100, 98.9 |
| `single-table`, hot p99 | | | 1411, 1373, 1341 | 500, 446, 1026 |
| `single-counter`, commits/s | | | 26.8, 25.5, 24.3 | 25.2, 25.5, 26.0 |

In the third run of the last column, the guest's vCPUs waited 258 s in total for the host, against 10 s in the other two.

- **The parallel form** removes two round trips, 87 ms, at every site, and raises hot merchants from 57% to 98%.
- **Site replies** remove 41 ms at sites b and c, for reads too. They do not help hot merchants measurably.
- **Retry slots** cut the hot p99 from 1,456 to 516 ms. They do not change `single-counter`, whose clients ignore hints.
- The ranges of CPU per transaction overlap for all four commits.

## Targets that `0e9a250` misses

| target | measured |
| --- | --- |
| p50 of at most 45 / 45 / 65 ms | 0.6 / 0.1 / 0.1 ms over; the generator's 1 ms tick adds about 0.5 ms |
| hot p99 of at most 300 ms | 416 ms at best; the simulation predicted 256 ms |
| 99.9% of hot transactions within 1 s | met in one run of three |
| 99% of them with `single-table` | met in two runs of three |

## On real machines

Commit `176273b`. Each site had one server (virtual machine with 8 AMD EPYC vCPUs, `loops = 5`, `memory_mib = 12288`, TLS)
and one generator machine (4 vCPUs). Round trips were 40 ms (a-b), 60 ms (a-c) and 80 ms (b-c), and site a led. After a
30 s ramp to warm the JIT compiler, each generator ran this, with a warm-up of 4 to 6 s and 10 to 15 s of measurement:

    ./wold bench --cluster cluster.json --members 1000000 --merchants 300000 --tick-micros 250 \
      --site a --generator 0/3 --run-id NAME --rate RATE --variant VARIANT

Two conditions add to every figure. The network was tunnelled on the same cores: a round trip inside a site took 1.4 to
2.1 ms at 5,000/s and 1.9 to 2.3 ms at 20,000/s (medians of TCP connects). The hosts were shared, and took between 0 and
40% of a server's CPU time (steal), changing from minute to minute. Each row is one run, and every audit passed.

| rate | variant | within 1 s (%) | p50, a / b / c | read p50, a / b / c | p99 | ordinary p99 | hot within 1 s (%) | hot p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 15,000 | standard | 100.000 | 50.4 / 48.2 / 66.3 | 48.3 / 46.6 / 65.1 | 133 | 112 | 99.98 | 452 |
| 15,000 | standard | 99.997 | 53.0 / 54.8 / 65.5 | 50.2 / 52.5 / 64.4 | 134 | 116 | 99.85 | 653 |
| 15,000 | `no-jitter` | 100.000 | 52.9 / 53.2 / 67.0 | 50.6 / 51.2 / 65.7 | 135 | 116 | 99.98 | 579 |
| 15,000 | `single-table` | 99.997 | 48.0 / 47.9 / 72.0 | 45.9 / 46.3 / 69.9 | 151 | 130 | 99.85 | 644 |
| 15,000 | `skewed-hot` | 99.180 | 53.3 / 54.5 / 66.1 | 50.4 / 52.0 / 64.9 | 301 | 117 | 59.5 | 5005 |
| **20,000** | standard | 99.999 | 49.1 / 48.8 / 66.6 | 47.2 / 47.2 / 65.4 | 139 | 116 | 99.95 | 535 |
| 30,000 | standard, first run | 99.859 | 80.6 / 68.6 / 83.3 | 70.2 / 60.4 / 76.0 | 258 | 183 | 93.0 | 1959 |
| 30,000 | standard | 99.992 | 55.6 / 55.0 / 82.6 | 52.6 / 52.8 / 79.6 | 179 | 158 | 99.6 | 783 |
| 40,000 | standard | 99.979 | 63.4 / 62.8 / 69.6 | 58.8 / 58.9 / 67.2 | 193 | 155 | 98.9 | 1026 |

The sustained rate was about 40,000/s. At 45,000/s, 88.8% finished within 1 s, and at 55,000/s, 96.8%; the leader's steal
was 20% just after the first of these runs and 1% during the second. The variants ran at 15,000/s, before that rate was known.

- **Met:** `no-jitter` and `single-table` keep over 99% of hot transactions within 1 s, and `skewed-hot` moves the ordinary
  p99 by 1 to 5%. `single-counter` committed 22.4/s. The 99.9% for hot transactions held in two standard runs of three.
- **Missed, at half the sustained rate:** p50 by 4.1 / 3.8 / 1.6 ms, of which the round trip inside the site explains
  about 2 ms; the overall p99 by 9 ms; the hot p99 by 235 ms.

### Bursts and failover

The same machines, one run per row; every audit passed. A burst lasted 10 s on top of 40,000/s, and 32,000/s followed.
The generators dropped arrivals in every burst, so these rows understate the cluster.

| commit | burst | goodput in the burst | afterwards |
| --- | --- | --- | --- |
| `176273b` | 1.3 times | 46,900/s | Normal latency after 6.0 s |
| `176273b` | 3 times | 32,600/s | Site a's generator completed nothing until the run ended 10 s later. All generator threads were saturated |
| `41e018a`, `--threads 4` | 3 times | 47,400/s | Normal p50 after 8 s, but goodput was still 28,000/s after 13 s. The cause was not found |

At 32,000/s (80% of the sustained rate), the leader node was killed (`kill -9`) or paused (`SIGSTOP`) for 5 or 6 s. A gap
is a time without any commit; the shard gap is the longest of any one shard within 5 s of the fault.

| commit | fault | gap | shard gap | goodput |
| --- | --- | --- | --- | --- |
| `176273b` | pause | 5.4 s | 5.2 s | 0 until the node continued; recovered 9 s after that |
| `176273b` | second pause | 0.6 s | 3.2 s | Fell from 10,000/s to 0; recovered 5 s after the node continued |
| `176273b` | kill | 0.7 s | 3.9 s | Fell to 0 within 4 s, and stayed there until the run ended |
| `8a4bf00` | kill | 0.5 s | 4.2 s | 0 to 11,000/s for the remaining 20 s |
| `41e018a` | kill | 0.7 s | 3.1 s | 0 for 2 s, 25,000/s after 5 s, then 21,000 to 33,000/s |
| `41e018a` | pause, 13 s after a burst | 0.4 s | 1.4 s | 30,000/s after 4 s |

The collapse was a queue that admission control did not observe. On `8a4bf00`, 5 to 7 s after the kill, loop lag was 2 to
7 ms, below the 10 ms that lowers the limit. But the TCP send queues between b and c held up to 3.3 MB, their round trip
was up to 137 ms instead of 80, site c had 23,000 requests in flight, and the oldest mark was 3.5 s old. `559c30b` and
`41e018a` back off retransmissions and treat answers slower than 500 ms as congestion. They were not measured apart, and
other load on the shared hosts may have fallen before the `41e018a` runs.

The targets are still missed: 1 s for every shard, 2 s of recovery after a burst, and 99.9% of all and 98% of hot
transactions within 1 s while a site is down. From 12 to 17 s after the last kill, those shares were 90% and 39%.

## With the new retry slots

Commit 1b87b39, one 8-vCPU server and one generator per site, default settings and TLS, 1,000,000 members, one run each.

| run | within 1 s: all, hot | p50 at a, b, c (ms) | reads | p99: all, hot |
| --- | --- | --- | --- | --- |
| 40,000/s | 99.998%, 99.92% | 50.8, 49.4, 70.1 | 48.1, 47.3, 68.0 | 166, 551 |
| 20,000/s | 96.9%, 94.8% | 53.5, 61.8, 71.2 | 50.9, 57.0, 68.7 | 2,777, 5,014 |
| 20,000/s, `skewed-hot` | 99.27%, 63.9% | 46.3, 45.3, 65.7 | 44.8, 44.3, 64.7 | 233; 98 without the hot ones |
| 20,000/s on an earlier leader machine, with half of its time stolen | 99.89%, 94.4% | 87.4, 72.5, 93.1 | 77.1, 63.1, 83.3 | 294, 2,538 |

The second row had a stall that hit site b's clients most. Its cause was not isolated; other guests of the same pool were losing
one to three cores to their hosts in those minutes.

Failovers at 24,000/s ran on three machines that the peak runs had rejected as starved, so the cluster was overloaded before any
fault: 87% within 1 s, and shards went up to 0.7 s without a commit. The longest such gap was 1.3 s after an isolation of the
leader, 1.1 s after a pause and 1.4 s after a kill, with medians of 0.9, 0.7 and 0.6 s. The audit passed.
