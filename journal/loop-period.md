# Trading latency for CPU on busy cores

## Problem

At 80,000/s on 12 cores, the stages that are paid per loop iteration took 34 of 133 µs per transaction. The period was
meant to grow with a thread's wait for a core ([event-loop.md](event-loop.md)), but a profile showed the followers' loops
blocking in epoll most of the time. They waited little in each of their many iterations, so their period stayed at 400 µs.

## The period's own gain

One cluster on an otherwise idle 32-core guest: three nodes with six loops each on 12 cores, 1,000,000 members, 80,000/s,
7 s per row, in this order. Commit 30aaf68 with the period fixed; syncs start once per period, or per millisecond if
that is longer. Utilization excludes checkpoints and compactions, and the CPU figure includes them.

| period | utilization | CPU µs | p50 at a, b, c (ms) | hot merchants within 1 s |
| --- | --- | --- | --- | --- |
| 3 ms | 51% | 88.9 | 64, 60, 80 | 98.95% |
| 0.4 ms | 82% | 124.5 | 49, 48, 68 | 99.94% |
| 3 ms | 52% | 84.8 | 63, 59, 79 | 99.98% |
| 5 ms | 47% | 77.3 | 74, 69, 89 | 99.53% |
| 1.5 ms | 57% | 96.2 | 52, 51, 71 | 100% |
| 0.4 ms | 84% | 126.8 | 50, 48, 68 | 100% |

At 110,000/s, 3 ms gave 99.994% within 1 s at 80.6 µs. 5 ms gave 75.9 µs, but only 97.0% for hot merchants, so the limit
is 3 ms. An iteration costs over 100 µs, far more than its system calls, so most of it is probably cache misses.

## The signal

`BasePeriod` reads the utilization of the allowed cores from `/proc/stat` once a second, so nodes that share a machine
switch together. A longer period lowers the utilization by up to 30 points, which would undo the switch, so the
threshold falls by as much as the period grows. The result is nearly a step in the offered load.

| threshold, minimum period | result |
| --- | --- |
| 62%, 400 µs (30aaf68) | Wrong guess: half the load does not halve the utilization. 45,000/s already crossed it, and p50 rose to 47.0 ms |
| 78%, 400 µs (43e6b84) | Right for six loops. Four loops stayed at the minimum period at 85,000/s (76%, 109 µs), even with 200 µs |
| **72%, 200 µs** | [Result](#result) |

## Latency at half the rate

The limit is 45, 45 and 65 ms. Fixed periods, 6 s per cell, on two other guests (commits 43e6b84 and de4b416). Each cell
is the p50 at site a, and the utilization.

| loops | rate | 200 µs | 280 µs | 400 µs | 650 µs |
| --- | --- | --- | --- | --- | --- |
| 6 | 55,000/s | 46.0, 83% | | 45.6 to 46.2, 71 to 76% | 47.1, 71% |
| 5 | 55,000/s | 45.0 to 45.2, 69% | 45.2, 73% | 45.9, 65% | |
| 4 | 55,000/s | 44.2, 63% | | 45.3 to 45.4, 51 to 56% | |
| 4 | 50,000/s | 43.9 to 44.3, 51 to 64% | | | |

With more threads than cores, the wait for a core takes back what a shorter period gains. But the leader's loops limit
the rate: four failed at 100,000/s and five at 110,000/s. So few loops are better at half the rate, and many at the peak.
Running a follower's loops on fewer threads should give both. It was not built, because a Netty event loop is bound to
one thread.

No gain in p50, at 55,000/s:

- Syncs every 400 or 500 µs instead of every millisecond. A sync takes 400 to 500 µs.
- No growth with the wait for a core, or never returning to a blocking poll.
- Waking a follower for each finished sync, at a period of 650 µs: 46.8 against 47.1 ms, still above a shorter period.

## Acknowledgements on a shared core

With a period of up to 15 ms, a follower's sync ended early in the period, and its acknowledgement waited for the rest.
Now the sync wakes the loop if 4 ms or more remain. That iteration polls no socket, and a leader is never woken.

Three nodes on one core at 2,500/s, three pairs of concurrent runs: p50 at site a went from 64.8 to 57.5 ms and from 63.3
to 58.3 ms with the core 94 to 98% busy. In the third pair the cores were 68% and 79% busy, and it went from 50.4 to
51.9 ms.

## Smaller changes

Two loops per node on four cores at 26,000/s with a period of 3 ms, one profile before and one after commit 43e6b84.
Unchanged stages were about 10% slower in the second.

| change | µs per transaction |
| --- | --- |
| Read each cache line of a frame before following its message headers | Peer frames 4.3 to 3.4, peer sockets 3.5 to 4.5; a gain of about 0.5 |
| Prefetch the leaders of a flush in three passes | The leader's Raft 4.9 to 4.8; a gain of about 0.5 |

Considered and not built:

- **Reading a delayed connection only every few milliseconds.** The benchmark would then make fewer system calls than a
  real network needs.
- **Larger batches to the site outside the quorum.** That site's clients get their reply from its follower.
- **Avoiding the inode write in `fdatasync`**, a seventh of the log thread's CPU on ext4 without a journal. The probable
  cause is the modification time, which a process cannot turn off.

## Result

Commit 2d939d3 against 630908b on one guest, with 1,000,000 members and default settings except for the loop count.
Runs lasted 6 to 12 s, so none shows a compaction in its steady state. The later commit also has changes to other stages.

| commit | loops | offered per second | within 1 s | CPU µs | p50 at a, b, c (ms) |
| --- | --- | --- | --- | --- | --- |
| 630908b, two runs | 6 | 80,000 | 100% | 127.3, 122.1 | 49.5, 47.8, 67.9 and 47.1, 46.0, 66.1 |
| 2d939d3 | 6 | 50,000 | 100% | 150.8 | 46.6, 46.6, 64.3 |
| | 6 | 80,000 | 99.999% | 77.5 | 61.4, 58.2, 78.1 |
| | 6 | 114,000 | 99.982% | 75.7 | 67.5, 60.8, 80.7 |
| | **5** | 50,000 | 100% | 171.8 | 44.5, 44.0, 64.1 |
| | **5** | 80,000 | 99.998% | 78.9 | 62.8, 58.8, 78.8 |
| | **5** | 105,000 | 99.971% | 71.8 | 67.6, 60.8, 80.8 |
| | 4 | 50,000 | 100% | 145.7 | 44.1, 43.8, 63.8 |
| | 4 | 80,000 | 100% | 110.6 | 47.5, 45.7, 66.5 |
| | 4 | 96,000 | 99.981% | 80.7 | 61.4, 55.9, 75.7 |

Five loops have the highest rate that also keeps the latency limit at about half of it. Below the switch, the cores stay
about 70% busy, so the CPU per transaction is high there.

The stages at 80,000/s with six loops, in µs over three sites, sampled every 4 ms for 8 s:

| stage | 630908b, two runs | 2d939d3 | warm limit |
| --- | --- | --- | --- |
| loop wake-up, poll and socket reads | 16.9, 18.3 | 7.7 | |
| Raft | 12.3, 11.6 | 8.0 | 3.9 |
| peer sockets | 8.8, 9.4 | 3.5 | |
| peer frames | 5.8, 6.2 | 3.1 | |
| log write and sync | 4.3, 4.1 | 2.4 | 2.1 at one sync per millisecond |
| these five | 48.1, 49.6 | 24.7 | |
| all stages | 122.4, 117.0 | 76.3 | |

Raft is still at twice its limit. Its profile is flat, and consists of cache misses on shards that get one or two entries
per visit.

## A longer period for followers

Five loops saturate on the leader below 140,000/s, and with more, half that rate crossed the threshold. At 70,000/s a leader's
iteration has a fixed cost of about 120 µs for four transactions. A transaction waits for about three periods of the leader and one or two of a follower,
and there are twice as many followers, so their period is the cheaper one to lengthen.

One run each on 12 cores, with 2,000,000 members, before [the commit path's last changes](commit-path-cpu.md). The followers' minimum period was set in their files.

| loops | followers' period | 70,000/s: p50 at a, b, c (ms) | CPU µs | 140,000/s: within 1 s | CPU µs |
| --- | --- | --- | --- | --- | --- |
| 5 | 600 µs | 44.7, 44.5, 64.6 | 118 | 92.9% | 77 |
| 6 | 200 µs | 56.4, 52.6, 77.9 | 89 | 99.88% | 70 |
| 6 | 600 µs | 52.7, 50.6, 70.7 | 104 | 99.991% | 65 |
| 6, with a larger young generation | 1,000 µs | 44.9, 45.2, 65.2 | 114 | 98.0% | 68 |
| 7 | 1,000 µs | 46.3, 46.7, 65.7 | 124 | 99.996% | 66 |
| 8 | 800 µs | 56.1, 53.3, 73.4 | 97 | 99.997% | 64 |

The slow rows showed a fault of the controller. Its feedback is positive, so it amplifies any difference between the nodes of a machine. In one run
sites a and c stayed at 3 ms and site b at 200 µs, with the cores 52% busy: too little for b to switch, and too much for the others to return.

Commit 10b1275 gives a node without leaders a minimum of 500 µs, raises the threshold to 78%, makes all nodes of a machine sample the same
intervals, and gives a local node six loops. A node with busy link threads keeps the earlier values, because [its cycle](loop-cycle.md) needs the long period.
[In turn with 388258d](measurements.md#46db879-against-388258d), no node left its minimum period at 70,000/s, where the earlier commit had a split in every run.
The cores were then 75 to 78% busy, so the followers' minimum became 600 µs.

`LoopPacer`'s growth with the wait for a core stays a separate signal. It is per thread, and only it takes a node that shares a core beyond 3 ms.
