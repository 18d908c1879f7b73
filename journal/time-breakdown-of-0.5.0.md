# Where the time goes in 0.5.0 (aca76f2c)

KVM guests on shared hosts, with TLS and round trips of 40, 60 and 80 ms. Their network is tunnelled on their own cores, and processors differ between clusters, so compare
only within a section. Each figure is one run unless repeats are listed. Every audit passed, except where a row says otherwise. No run was long enough to fill the ledger.
*Late* means no outcome within 1 s. `sample_threads.py` and `summarize_samples.py` in [experiments/time-breakdown](experiments/time-breakdown) gave the shares; they describe machines and threads, because that release traces no request.

## The limit

| | least | how it is counted |
| --- | --- | --- |
| Latency at sites a, b, c | 40, 40, 60 ms | One round trip to the nearest other site |
| CPU per purchase, without a network | 12 to 16 µs | [An estimate from unit costs](leader-saturation.md#where-the-time-goes) |
| Machine time per purchase, on 12 of these guests | about 40 µs | An estimate: that, plus 600 frames/s per node, plus 4 KB of sockets and TLS |

`packet_cost.c` measured, once each, 73 µs to send and 91 µs to receive one of 8,000 small messages a second, and about 4 ns per byte for both ends.

## The main job: 150,000/s, 60 million accounts, 80 cores

8, 8 and 4 four-core machines, default settings, nine generators.

    ./wold bench --cluster cluster.json --members 60000000 --rate 150000 --warmup-seconds 60 --seconds 380 --threads 2 \
      --connections 1 --tick-micros 5000 --load-concurrency 600 --generator I/9 --site SITE --run-id ID --timeline FILE

| period | seconds | p50, p99 ms | on time: all, hot | late | of those, hot |
| --- | --- | --- | --- | --- | --- |
| No fault | 170 | 109, 323 | 99.973%, 98.7% | 6,770 | 99% |
| Four busy processes run on one leader | 45 | 148, 699 | 99.61%, 84% | 26,224 | 80% |
| Afterwards | 55 | 124, 409 | 99.915%, 95.7% | 7,034 | 100% |
| The leader site is cut off: first 5 s | 5 | 375, over 5,000 | 77%, 30% | 168,953 | 6% |
| The rest of its outage | 45 | 192, 943 | 99.10%, **55%** | 60,397 | 99% |
| Its return | 60 | 132, 635 | 99.61%, 86% | 34,874 | 70% |

Core time per purchase in 100 s without a fault, in µs:

| | site a | site b | site c | all | share |
| --- | --- | --- | --- | --- | --- |
| Computing: event loops | 53 | 27 | 14 | 94 | 18% |
| Sending: link threads | 19 | 12 | 3 | 35 | 6% |
| Sending: kernel and tunnel, outside Wold's threads | 38 | 30 | 11 | 80 | 15% |
| Disk: log and checkpoint threads | 9 | 9 | 4 | 22 | 4% |
| Collector, compiler, other | 2 | 2 | 1 | 5 | 1% |
| **Busy** | 121 | 80 | 34 | **235** | 44% |
| Withheld by the host | 10 | 16 | 9 | 35 | 7% |
| Idle | 74 | 112 | 60 | 246 | 46% |

- **Busy time is six times the limit, and p50 over twice.** A leader node sends 2,300 frames and syncs its log 370 to 860 times a second. Nodes send each other 4.3 KB per purchase, before compression.
- A leader's profile is flat: store and cache 12%, transport 9%, gateway 9%, LZ4 9%, TLS 8%, socket calls 7%, codec 6%, participant 5%, Raft 5%, coordinator 4%.
- Its loops wait for a core for 40% as long as they run, while a third of the machine is idle.
- **Why the last were last:** outside the first 5 s of the site's loss, 88% of the late purchases were hot. Their marks last a round trip plus batching.

## More load

| cluster | offered per second | on time: all, hot | p50 ms |
| --- | --- | --- | --- |
| The same 80 cores; 25 s each, with 8, 10 and 12/s per hot merchant | 200,000; 250,000; 300,000 | 99.87, 95; 97.5, 72; 77.5, 31 | 146; 190; 377 |
| 48 cores (4, 4, 4) of an older processor, 60 million accounts; 25 s each, with 5 to 10/s per hot merchant | 75,000; 100,000; 125,000; 150,000 | **99.98**, 99; 96.7, 82; 88.9, 49; 78.8, 36 | 139; 190; 277; 343 |
| Those machines with pipelined tables, `leader_sites = 2`, 48 shards and `batch_period_micros = 15000` | 100,000; 125,000; 150,000 | 99.99, 99.8; **99.93**, 99.7; 85, 82 | 196; 273; 347 |
| Those machines with the [record-first prototype](record-first.md), 20 ms epochs. **The audit did not finish** | 100,000; 125,000; 150,000; 165,000 | 95.0, 94; 99.4, 99; **100**, 100; 99.4, 99 | 155; 134; 142; 150 |

At 300,000/s the leaders were 55 to 86% busy, so the cluster fails with a fifth of their time idle. At these rates the overload logs name a loop's lag,
and almost never a full window. After an overload, shed leaders and lowered weights remained, and the next run was worse.
Two earlier prototype runs halted, at 200,000 and 225,000/s. In the second, 150,000/s took 147 µs of busy time, 19 of them for disk reads at all three sites.

## Fewer frames, syncs and iterations

`fewer-frames.patch` switches every node between three settings every 20 s, three times each. Merchant tables were **pipelined**, and every phase had 100.000% on time.
The default mode was not tried. At 150,000/s the unmodified period is longer than at this rate, so the gain there is smaller.

| machines | period and sync interval; frames/s | busy µs per purchase | withheld µs | p50, p99 ms |
| --- | --- | --- | --- | --- |
| 12 of four cores, 90,000/s, 20 million accounts | unmodified; 2,000 | 226, 236, 226 | under 1 | 78, 195 |
| | 12 ms; 1,000 | **134, 136, 132** | under 1 | 140, 246 |
| | 20 ms; 500 | 148, 138, 139 | under 1 | 203, 359 |
| 60 of one core, 9,000/s | unmodified; 2,000 | 4,412, 4,389, 4,416 | 429, 427, 447 | 109, 217 |
| | 6 ms; 1,000 | 3,080, 2,932, 2,944 | 61, 37, 17 | 121, 207 |
| | 12 ms; 500 | **2,089, 1,982, 1,936** | 42, 30, 6 | 179, 311 |

## 300 one-core machines

One node each, 1,024 shards, 18 million accounts, and 45,000/s, which is the load per machine of 150,000/s on 1,000.

| merchant tables; period | seconds | p50, p99 ms | on time: all, hot |
| --- | --- | --- | --- |
| Default; no fault | 50 | 248, 4,157 | **98.16%, 48%** |
| Pipelined; no fault | 50 | 228, 619 | 99.85%, 99.7% |
| Pipelined; one leader is killed | 40 | 230, 659 | 99.67%, 99.5% |
| Pipelined; the leader site is cut off: first 5 s; the next 30 s; its return | 5; 30; 25 | 231; 315; 277 | 90.3%; 99.3%; 99.6% |

| share of a core in the default run, medians | leader | second site | third site |
| --- | --- | --- | --- |
| Wold: loop; log; compiler | 22; 6; 6% | 19; 5; 3% | 19; 4; 3% |
| Kernel and tunnel | 37% | 36% | 37% |
| Withheld by the host | 20% | 14% | 14% |
| Idle | **7%** | 21% | 21% |
| Frames sent per second | 1,780 | 1,930 | 1,870 |

- **Frames, not purchases, fill these machines.** A follower with 150 clients' requests a second spends its whole frame budget, and is nearly as busy as a leader.
- In three minutes without an injected fault, nodes suspected a live peer 1,526 times and 12 leaders shed their shards. One status check found 11 shards without a serving leader.
- The warm-up had ended on half of the machines after 83 s, on 90% after 111 s, and on the last after 231 s. The load of the accounts took about 22 s.
