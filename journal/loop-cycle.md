# One cycle for a node's threads

## Problem

At 150,000/s on four-core machines, an in-site round trip took 15 to 17 ms, of which the tunnel explained about 5. A message waited for the
link thread's period, its link's turn in the frame budget, the receiving link thread and the receiving loop. Those periods were independent,
and [shortening them](forty-eight-cores.md#layouts) had cost more in CPU than it saved.

## Method

Comparing runs was useless on shared hosts, so a patched build changed its settings every 4 s, on all nodes at once. Each row below is 4 to 7
such phases. "Round trip" is from a first `Prepare` to its `Deferral`. Cells list three leaders of seven.

## Options

| first run | round trip, p50 ms | hold, p90 ms | idle, % of a core |
| --- | --- | --- | --- |
| Independent threads, 3 ms | 15, 15, 15 | 75, 72, 71 | 126, 127, 131 |
| One cycle, 3 ms | 12, 12, 12 | 72, 68, 66 | 130, 120, 137 |
| and no notices | 12, 12, 12 | 72, 69, 69 | 129, 126, 124 |
| or no priority path | 13, 13, 13 | 80, 78, 73 | 109, 120, 119 |

| a later run, on busier hosts | round trip, p50 ms | hold, p90 ms | idle | hot purchases on time |
| --- | --- | --- | --- | --- |
| Independent threads, 3 ms | 18, 15, 15 | 92, 79, 78 | 84, 128, 152 | 96.9% |
| Independent threads, 4 ms | 20, 17, 16 | 93, 79, 79 | 90, 135, 147 | 97.0% |
| One cycle of 4 ms, links read four times | 19, 14, 14 | 88, 75, 73 | 112, 176, 162 | 97.3% |
| **One cycle of 4 ms, links read twice** | 17, 14, 13 | 82, 76, 75 | 130, 163, 187 | 98.2% |
| One cycle of 5 ms | 20, 15, 15 | 89, 77, 75 | 93, 151, 132 | 97.5% |

The finished version (5b74d80) keeps the frame budget, which those prototypes ignored. Alternating with independent threads, it left 16 to 21% of a
core more idle on two leaders and a follower. A second run gave 10 and 57%. Its round trips were equal, and one starved machine hid any effect on the hot purchases (92.4% against 94.0%).
**So the established gain is CPU at equal latency.**

## What failed

| idea | result |
| --- | --- |
| Loops that yield instead of sleeping, because waking an idle virtual core is slow | Worse: round trips of 18 to 22 ms against 14 to 19, and holds 7 to 12 ms longer |
| Reno instead of the machines' BBR, whose pacing and probes might delay frames | No difference in any percentile |
| `SCHED_IDLE` for checkpoints and the compiler; a loop's wait for a core doubles during a checkpoint | Slightly better in one run and slightly worse in the next |
| A short scheduler slice for the link and log threads; and for the loops too | No gain; and a p99 hold about 20 ms longer |
| A cycle of 2 ms | Equal to 3 ms |
| Each loop pinned to one core, or to two | 97.4 and 97.3% of the hot purchases on time, against 96.9%. Not kept: threads that a loop starts would inherit its cores |

A priority task now runs without a poll of the client sockets, as an awaited sync already did. That merged two kinds of wake-up; holds were 4 ms shorter on one
leader of three, and equal on the others.

## Found on the way

`ss` showed links between sites that carried data in one direction, and a bare acknowledgement for nearly every frame. When two nodes dialed each other
within one round trip, each adopted the other's connection. 53e4ea4 fixes that; its gain was not measured apart.

The cycle first began when a link thread paced itself. One leader's never did, so the links now count their flushes.
