# Refusals without a fault

## Problem

With one node per site at 140,000/s, [some runs](checks-of-0.4.0.md#speed-beside-030) refuse purchases without a fault. The suspects were slow syncs, checkpoints and the admission window.
**The refusals come from the CPU time of the leader's six loops. That is not fixed.**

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
