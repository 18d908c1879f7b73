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
| **Iterations, shared frames and entries against one budget** | Chosen |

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
- **The gain over 0.5.0 is a tenth at this rate,** where its periods were already 8 and 12 ms. The loops' 73 to 83 µs do not depend on the period.
- **The tunnel costs about 0.4 core per machine,** and a further frame about 0.4 ms across both ends. Most remaining segments are full ones of the log, and their acknowledgements.
- **Loops wait for a core for 15% as long as they run,** against 22% in 0.5.0 and 30% at 5 ms. Pinned loops waited 14 to 23%. The tunnel's process, which has a higher priority, runs 2,700 times a second,
  and a cycle makes all threads runnable at once, so the wait shows bursts and not a fault of the scheduler.

## Open questions for real machines

1. Should leaders be in one site or in two, and which machines should 48 cores be?
2. On one-core machines, how many packets does a purchase need?
