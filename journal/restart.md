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

## The first 15 seconds

The target then became 15 s from the kill. We sampled each thread's CPU time and each node's metrics once a second, in `kill-all` at 16,000/s on a busy machine.

| seconds after the kill | finding | change |
| --- | --- | --- |
| 0 to 6 | Two JVMs each built every command's parser and checked the TLS files, for which Netty loaded Bouncy Castle | One parser, one check, and the JDK reads the key. The loops started after 3.5 s |
| 6 to 10 | Interpreted loops answered up to 79,000 requests/s with 503, while they held elections and applied their logs | The client port stays closed |
| | In two of three restarts, site b won nearly every election, because site a started up to 2 s later | Other sites wait 5 s. With 3 s, b still won in one of three |
| 10 to 30 | Sites b and c took the cluster for busy, and sent their clients to the cold leader until they had warmed up | Pings carry the cluster's start time |
| | A node that led only the metadata group admitted clients at once | Only data shards count |
| 25 to 45 | The resumed warm-up made the leader lag again. At a fifth of its speed it still caused refusals in one of three restarts | A leader under load does not run it |

The changes were not measured apart. Wrong guesses: recovery of pending transactions takes no visible time, and neither `-XX:TieredStopAtLevel=1` nor `-XX:Tier3DelayOn=1` recovered within 48 s, in one run each.

| build, at 16,000/s | seconds until every second had 99.9% on time | seconds of traffic late |
| --- | --- | --- |
| 24c897ca | 33.9 | 16.1 |
| With a wait of 3 s, and a slow warm-up on the leader | 39.7 (13, but for one later burst), 21.4 (site b led), 13.9 (without `AlwaysPreTouch`) | 11.1, 13.2, 10.6 |
| deef9338, with encryption, on a machine that missed 99.9% before the kill | over 38, three times | 23.1, 23.7, 22.5 |

The machine's load differed between the rows, so they do not show that the target is met.

What remains is compilation. The optimizing compiler is busy for 8 to 14 s after the port opens, and the first 2 or 3 s commit almost nothing. The next design to try is an ahead-of-time cache with
method profiles. It must be trained with the JVM and the jars of each installation.

## A planned restart

`cluster restart` asks each node to exit, and relies on its supervisor, so it needs no login. A command template for SSH was not built: it would send SIGTERM, which cannot be cancelled and can
[pin a quorum](pinned-quorums.md). Batches stay within one site, which needs no knowledge of the placement.
