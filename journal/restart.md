# Restart of all nodes under load

## Problem

After `kill -9` of all nodes at half load, goodput was back 11.9 s after the first commit; the target is 10 s. With three nodes on six cores it did not
come back within the run. At 20,000/s of stock clients, 10 to 20 s after the nodes began to listen, a profile had 44% of the cores in the
loops, 22% in the compilers, 12% in the row cache's preloading and 9% in the warm-up. Goodput was under 1,000/s.

1. **The optimizing compiler got 6 to 40% of a core per node.** It had a low priority from the start, so that it would not delay the loops in a
   [failover](failover.md). The loops were saturated because their code was not compiled, and so kept the compiler from compiling it.
2. **The warm-up ran at the same time**, and added its own methods to the compiler's queue.
3. **The benchmark's audit added load.** For each arrival that it had given up, it sent `CancelTransaction` twice a second until that succeeded:
   203,000 tokens in that run. No client of the workload does this. These requests are now limited to 2% of the load until the last arrival.

## Options

`scripts/benchmark-restart` with 15,000/s of stock clients and 500,000 members; three nodes on six cores, and the generator on two. Each column is one virtual
machine, and each figure is one run: the seconds from the first commit until 99% stay on time. A figure with + was ended by the run.

| change, each on top of the one above | machine 1 | machine 2 | machine 3 |
| --- | --- | --- | --- |
| None | 25+ | 26+ | 16.5 |
| The audit's requests are limited | 26+ | 24.4 | 12.4 |
| The compiler's priority is lowered only after the warm-up | 24+ | 9.8 | 11.9 |
| **The warm-up pauses while a serving node lags** | 14.3, 23+ | 5.7, 7.0 | 6.6, 6.0 |
| Not kept: the preloading pauses too | 19.8 | 4.6 | 7.2 |
| Not kept: a target delay of 100 ms, without and with the preloading's pause | 24+, 27+ | 6.6, 5.7 | 7.0, 7.0 |

The two losing changes were a line each, behind a system property, and were not committed. The time to the first commit, 9 to 15 s, did not change.

On 12 otherwise idle cores at 50,000/s, one run took 8.2 s. One of 24a63c8 at 52,000/s did not recover in 21 s, on a machine whose load average was 99 from other programs.
Eight runs on three machines took 3.0 to 5.9 s.

## Left

Machine 1 was the slowest, and misses the target in every row. Two causes showed in its traces:

- The warm-up resumes after at most 20 s, and its compilations then overloaded the shared cores a second time. The limit exists because leaders do not
  return to a node before its warm-up ends.
- In 6 of the 24 runs, another site won many or all elections, and kept those leaders until the first site had warmed up. In one that we examined, the first site's node
  had been suspected for 300 ms. With leaders in two sites, the median was 195 ms and 1.4% were late.

Nodes with one core skip the warm-up, so these changes do not affect them; see [load-control.md](load-control.md#restart-of-all-nodes).
