# One cycle

## Problem

Four mechanisms paced a node: a base period that followed utilization, entries and hot backlogs; a pacer per thread that followed the wait for a core; a cycle
for nodes with link threads; and a budget of 2,000 frames a second. Priority iterations bypassed all four. A node spent its frame budget at any load, and a leader synced up to 860 times a second.

## Design

Each loop runs twice per period. The log syncs after the first iteration, and the links send after the second, so a follower acknowledges in the frame of the same cycle.
One rule sets the period, from counts. Client sockets no longer need an epoll set of their own.

| rule for the period | why not |
| --- | --- |
| A multiple of the previous cycle's CPU time | By arithmetic: it slows one closed-loop client, or uncompiled code, by the same multiple, and saves nothing there |
| The machine's utilization | It spends every saving on more cycles, and other processes lengthen the period |
| The rate of entries alone | A one-core follower in a grid has as few entries as an idle large machine, but sends 1,900 frames a second |
| Frames to any node | 12 nodes on one machine reached long periods at 200 purchases/s, although their frames are cheap |
| **Iterations, frames to other hosts and entries against one budget** | Chosen |

## Four-core machines

KVM guests (Zen 3) with a tunnelled network, TLS, round trips of 40, 60 and 80 ms, 12 million accounts and pipelined merchant tables. A temporary patch switched all nodes
every 15 s. Cells are busy µs per purchase, kernel included, in each round. All audits passed, and each run had over 99.99% on time.

| 4, 4 and 4 machines, 100,000/s | busy µs | of it, kernel and tunnel | frames/s, syncs/s per node | p50 ms |
| --- | --- | --- | --- | --- |
| 0.5.0, in another run on the same machines | 201, 194, 195 | 63 | 970, 250 | 107 |
| 5 ms | 206, 209 | 66, 67 | 1,040, 200 | 102 |
| **10 ms** | 180, 176 | 57, 52 | 560, 103 | 129 |
| 10 ms, each node on its own clock | 186, 188 | 57, 59 | 560, 103 | 137 |
| 16 ms | 183, 162 | 56, 37 | 385, 65 | 192 |
| 10 ms, replies after both steps | 193, 190 | 61, 57 | | 137 |
| 10 ms, no compression inside a site | 181, 189 | 62, 59 | | 141 |
| 10 ms, a core for each loop | 190, 192 | 56, 57 | | 142 |
| The same, with link and log threads on the fourth | 188, 189 | 57, 54 | | 155 |

The p50 is that of the second round. In the first, one starved node had shed its leaders to the second site, which added about 45 ms.

| 6, 3 and 3 machines, 150,000/s | busy µs | of it, kernel and tunnel | p50 ms, second round |
| --- | --- | --- | --- |
| 5 ms | 187, 185 | 61, 62 | 109 |
| **10 ms** | 159, 149 | 43, 39 | 127 |
| 10 ms, each node on its own clock | 162, 153 | 47, 45 | 128 |

- **Wrong guess: a common clock shortens a hop.** A hop then takes a whole period, and otherwise half of one plus the work and the transit. It saves 3 to 12 µs instead, probably because packets arrive together.
  That is not established: the kernel samples busy time at its ticks, and by idle time the saving is 1 to 10 µs.
- **The gain over 0.5.0 is a tenth at this rate,** where its periods were already 8 and 12 ms. The loops' 73 to 83 µs do not depend on the period.
- **The tunnel costs about 0.4 core per machine,** and a further frame about 0.4 ms across both ends. Most remaining segments are full ones of the log, and their acknowledgements.
- **Loops wait for a core for 15% as long as they run,** against 22% in 0.5.0 and 30% at 5 ms. Pinned loops waited 14 to 23%. The tunnel's process, which has a higher priority, runs 2,700 times a second,
  and a cycle makes all threads runnable at once, so the wait shows bursts and not a fault of the scheduler.

## A low load

2,000/s on one 32-core machine, with 23250068 and aca76f2c in turn, three times each. Cells are the p50 at sites a and c in ms, whose round trips are 40 and 60.

| nodes per site | 0.5.0 | one cycle |
| --- | --- | --- |
| 1 | 51.5, 45.2, 44.9 and 91.6, 65.8, 65.3 | 43.4, 44.2, 42.8 and 63.5, 64.4, 62.9 |
| 4 | 55.0, 50.3, 49.9 and 74.6, 69.8, 69.4 | 43.8, 44.8, 43.3 and 63.9, 65.0, 63.5 |

The host was busy in the first run of 0.5.0. The whole runs, with start and audit, took 6% more CPU time, which is within 0.5.0's range.

## Why a cluster refuses work while a fifth is idle

The question for real machines was which threads, machines and leader sites 48 cores should have. These runs had short marks, packed entries, exclusive tables and Zen 4 processors. Each cell is one run.

| machines at a, b, c; loops | accounts | on time at 150,000/s | at about 170,000/s |
| --- | --- | --- | --- |
| 4, 4, 4 of four cores; 3 | 60 million | 99.7 to 99.999% in four phases of 15 s; 85 to 99.9% at 7 ms; 89 to 99% without compression between sites | |
| The same machines, later; 3 | 6 million | 84% | 87% |
| The same; 4 | 6 million | 94% | 91% |
| 3, 3 of six cores, and 3 of four; 4 | 6 million | 99.86% | 96.3% |
| **The same machines; 5** | 6 million | **99.98%** | **99.93%** |

- **The slowest leader's loops saturate, and no other core can help them.** In the second row, the leaders were 28% idle on average. The slowest was 18% idle, and its loops needed 40% more time per byte sent than the fastest's.
  On six cores, four loops saturated beside two cores that a link thread and the tunnel did not fill. So a link thread now serves five loops, and three nodes per site share their links.
- Larger machines have fewer links and more local messages. Two of eight cores per site were not tried: they would not share links, and one failure would take half of a site.
- **Leaders belong in one site while it has capacity.** With a quarter of them in the second site, p50 rose from 129 to 176 ms. With `leader_sites = 2` on the four-core machines, one generator saw 240 ms at 150,000/s,
  and an overload at 168,000/s as with one site. That run was stopped before its audit. Three sites were not tried.

[The main job](time-breakdown-of-0.6.0.md) ran on the last layout.

## One-core machines

20 machines per site, in a grid of two dimensions, with 60 shards, 9,000/s and pipelined merchant tables. All rows ran on the same machines, and their audits passed.
A cycle sends in one dimension, unless the row says otherwise. Segments are those of peer connections, acknowledgements included.

| one node per machine | busy µs | frames, segments per purchase | p50 ms | on time |
| --- | --- | --- | --- | --- |
| 0.5.0, from 57 machines' samples | 4,380 | 11.3, 14.1 | 122 | 100% |
| **The rule,** which alternated between 5 and 10 ms | 2,780, 2,580 | 4.3, 5.7 | 172, 163 | 100% |
| 5 ms | 3,180, 3,080 | 6.2, 7.4 | 133, 127 | 100% |
| 10 ms, each node on its own clock | 2,410, 2,300 | 3.3, 4.2 | 184, 182 | 100% |
| 10 ms, all dimensions in each cycle | 2,810, 2,650 | 5.4, 6.4 | 186, 179 | 100% |
| 20 ms, all dimensions | 1,980, 1,830 | 2.8, 3.7 | 289, 285 | 99.998% |
| **Three nodes per machine** | | | | |
| Two of them `gateway_only` | 3,440 | | 195 | 99.99% |
| All with shards | 5,020 | | 350 | 99.0% |

- The rule halved the period below 50% of the budget in these runs. It now does so below 40%, to stay at one period; that was not measured here.
- The least is one frame per link in use and cycle: 3.5 in the site and one or two between sites, or 3 to 3.7 per purchase at 10 ms. A follower still sends nearly as many as a leader, since each of its links has a message in most cycles.
- **Three nodes with shards cost 1.9 times as much as one.** Each has its own iterations, syncs and replication links, and runs without the optimizing compiler. They would have to share a process.
