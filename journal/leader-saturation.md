# Refusals without a fault

## Problem

With one node per site at 140,000/s, [some runs](checks-of-0.4.0.md#speed-beside-030) refuse purchases without a fault. The suspects were slow syncs, checkpoints and the admission window.
**The refusals come from the CPU time of the leader's six loops.** A local cluster now has [eight](#eight-loops-on-a-quiet-host), which hold that rate. The cost per purchase has hardly changed.

## Evidence

Since d0336aec, an overloaded loop logs which limit applies. In the lines that were read from four runs with six loops, writes waited 27 to 333 ms for the iteration's budget. None had a full
window, a checkpoint backlog or a read delay. The leader node used 5.0 to 5.4 cores whatever its goodput, and all three nodes under 10 of 12.
So 140,000/s needs under about 39 µs on the leader, and a busy host takes it to over 50.

All these runs had busy hosts. The earlier miss on a quiet one has no such log.

## Eight loops

Three alternating runs of the first command in [checks-of-0.4.0.md](checks-of-0.4.0.md). Every audit passed. The second build also writes the synced sequence past the page cache (c4223b0d), whose own gain is not measured.

| | six loops | eight loops: c5b054a7, reverted in fd0d0829 |
| --- | --- | --- |
| CPU seconds that the host withheld | 31, 152, 153 | 44, 157, 36 |
| % within 1 s | 99.2, 69.6, 74.3 | 72.2, 54.1, 66.5 |
| CPU µs per timely transaction | 71.7, 99.1, 95.7 | 106.2, 134.6, 114.8 |
| Cores of site b | 2.3 each | 4.7, 4.5, 3.9 |

With eight, the loops of all sites stalled for over 100 ms, and site b's CPU suggests that it took over leaders. On shared cores such a move adds work and no capacity.

## A smaller run of 0.5.0

Five server cores, three loops, 3 GiB, 830,000 members and 58,000/s are five twelfths of that setup; 140,000/s itself was not run again. The host had more runnable threads than cores. Every audit passed.

| in this order | % within 1 s | refusals; timeouts; status 5xx | CPU µs per purchase |
| --- | --- | --- | --- |
| 0.5.0 | 94.6 | 87,187; 24,732; 193 | 72 |
| b4b46fe8 | 99.999 | None | 57 |
| 0.5.0 | 99.984 | 2,304; 0; 0 | 65 |
| b4b46fe8 | 99.998 | None | 59 |
| 0.5.0 | 81.0 | 437,208; 129; 0 | 100 |
| 0.5.0 as of 42ea9a84 | 84.1 | 350,572; 2,575; 2,420 | 97 |
| b4b46fe8 | 84.8 | 365,806; 1,905; 4,128 | 96 |

So refusals without a fault still occur, in four of four runs of 0.5.0 and one of three of 0.4.0. These runs cannot separate a higher cost of 0.5.0 from the host's load. In three runs of 0.5.0 whose progress was read,
the overload began during the ramp, and goodput fell as low as 200/s for seconds. In the four worst runs the second site used far more CPU than the third, so it presumably took over leaders on the shared cores. **That was not diagnosed.**

## Profile

One profile of 6121e0aa on 12 cores of a busy host, in µs per offered transaction. Only 82% were on time.

| thread | a | b | c |
| --- | --- | --- | --- |
| Loops | 32.0 | 11.6 | 10.8 |
| of which reading and parsing requests | 4.0 | 3.6 | 3.8 |
| Checkpoints | 1.4 | 1.3 | 1.4 |
| Log | 0.9 | 1.3 | 1.0 |
| of which the second sync | 0.2 | 0.4 | 0.2 |
| Collector | 2.5 | 0.3 | 0.3 |
| Compiler | 0.3 | 0.2 | 0.3 |

The kernel has 7.4 of the 66 µs. The largest single function is SHA-256, with 2.1. The leader pauses for 20 to 29 ms every 0.6 s, with 110 to 160 MB of survivors.
Single log frames of 17 to 20 MB, presumably a checkpoint's rewritten Raft logs, took 63 to 105 ms to sync.

## Other workloads

One profile each, on a busy host:

| workload | result | largest costs |
| --- | --- | --- |
| `--client stock`, 70,000/s offered | The generator's four cores limited it to 46,000/s | Socket writes 11%, reads and polls 5%, measuring each connection's unread bytes 1.6% |
| `--item-bytes 16000`, 1,500/s on six cores | All on time, at 2,500 µs per purchase | The log 17%, of which a third is the second sync; writing peer frames 8% |

Neither shows a single gap that is large.

## Eight loops on a quiet host

The comparison above had busy hosts, and a leader that moved. Three alternating runs of bd9d6324, 18 s after a ramp of 22 s, with every audit passed:

| | six loops | **eight loops** (d4269c25) |
| --- | --- | --- |
| CPU seconds that the host withheld | 3.8, 0.7, 0.8 | 0.7, 0.4, 0.9 |
| % within 1 s | 99.548, 94.833, 99.987 | 99.998, 99.995, 99.997 |
| % of hot purchases | 94.7, 82.4, 99.4 | 99.9, 99.8, 99.8 |
| p50, p99 ms | 121, 868; 118, over 5,000; 100, 291 | 86, 233; 86, 240; 87, 239 |
| CPU µs per timely purchase | 75.2, 72.8, 68.0 | 66.7, 66.6, 66.8 |
| % of its time that a leader's loop ran | 72 to 86 | 51 to 58 |

The gain is in latency and in the refusals that no longer happen: the one run of six loops that kept up cost only 1 µs more. The second run of six also had 61 syncs of over 50 ms.
Six loops were expected to suffice at 75% utilization. But a loop also waits for a core for 2 to 7% of the time, and for the collector for 3 to 5%. Loops differed by at most 7 points, so imbalance is not the cause.

## The collector

| change | commit | own result; none has three alternating runs |
| --- | --- | --- |
| A fixed marking threshold of 30%. The adaptive one started a cycle at every third or fourth collection, even with a tenth of the heap in use | 1a6511a8 | The leader's cycles in 15 to 17 s: 7 in one run before, 1 in each of the four runs afterwards that kept up. Each stops the node for 5 to 26 ms. Marking fell from 0.4 µs to under 0.1 |
| The collector's pauses count as the loop's CPU time. An overloaded leader otherwise looks starved, and sheds every leader to a site with cold code | 114c9739 | Not measured. Two overloaded runs of six loops still logged a shed afterwards |
| No stream to find an error's type, and no lookup of the JVM's management beans for each sample | 85e6f388, 114c9739 | They had 0.3 and 0.15 µs in a profile at 24,000/s |
| A fixed young generation of two thirds of the heap | an option, not committed | **Worse**: collections filled the heap, pauses reached 130 ms, and 68% were on time. With 24 shards instead of 120, 71% |

## Where the time goes

CPU µs per purchase in the three runs with eight loops, from the threads' scheduler statistics. The [roofline](roofline.md) of the whole purchase is estimated at 12 to 16 µs.

| thread | a | b | c | four nodes per site with TLS: a, b, c |
| --- | --- | --- | --- | --- |
| Loops | 31.0 to 32.1 | 11.8 to 12.0 | 10.7 to 10.9 | 51.4, 23.1, 20.5 |
| of which the kernel | 1.9 to 2.1 | 1.5 to 1.8 | 1.2 to 1.4 | 5.4, 3.8, 3.1 |
| Link threads | | | | 12.5, 7.7, 5.0 |
| Checkpoints | 1.6 | 1.6 to 1.8 | 1.6 to 1.7 | 2.4, 2.2, 2.1 |
| Log | 1.0 | 1.5 to 1.6 | 1.0 | 3.3, 3.7, 2.7 |
| Collector | 1.3 to 1.4 | 0.2 to 0.3 | 0.2 to 0.3 | 1.2, 0.3, 0.3 |
| Compiler | 0.5 to 0.7 | 0.2 to 0.7 | 0.3 to 0.6 | 1.8, 1.2, 1.6 |

The last column is one run of 3524883e under the profiler, on a host that withheld 64 CPU seconds. It cost 145 µs, so only its proportions count.
With one node per site, that commit's largest classes were `RowCache` (2.6 µs over three sites), `RaftLog` (2.1), `AesGcm` (2.0), `CanonicalRequest` and `FieldCodec` (1.9 each), and over 70 others had 0.2 or more.
The first two are loads and copies of cold lines, like [most of this profile](cpu-per-transaction.md). Two profiles of one setup on a shared host summed to 97 and 68 µs, so a profile resolves no gain below a third.

Tables without global indexes, splits or continuous backup pay about 0.25 µs for those features' checks, in one profile.

## Examined and not built

| idea | finding |
| --- | --- |
| `O_DSYNC` for the log and the synced sequence | In a C loop, a frame cost 380 to 445 µs with `fdatasync` and 403 to 436 with it. Both wait six times, presumably for the data, the inode and the flush of each file on ext4 without a journal |
| Prefetching for writes that resume from the admission queue | At most 0.4 µs: `handleSubmit` took 0.47 times as long as `castVote` in an overloaded profile, and 0.40 times in a healthy one |
| Compacting a Raft log before a checkpoint rewrites it | Logs are compacted every 100 ms, so by arithmetic at most a quarter of the 19 MB would go. The three runs with eight loops had two syncs of over 50 ms in all |
| Waking a link thread only for links with priority frames | About 2.5 µs by arithmetic, with four nodes per site. The other links would then be read at the start of the cycle, too late for its loops |
| Less allocation | The leader allocates 12.7 KB per purchase, and its largest site has 0.9 KB |
