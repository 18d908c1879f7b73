# One failure detector

## Problem

At 80% load, commits resumed after up to 3.0 s. The slow runs had one cause in common: the timeout was four times the peer's
longest stall of the last 5 to 10 s, and a busy JVM or a shared host stalls for 100 to 300 ms about that often. Eight of 48 runs
suspected the failed node after 530 to 1,230 ms instead of 300.

Three mechanisms suspected nodes: pings between direct peers, end-to-end pings through a forwarding node, and reports of relays. Two
faults were known, and `LargeClusterTest` had been changed to avoid them.

## The timeout

| option | verdict |
| --- | --- |
| A fixed timeout | Not built again: a starved majority then [elects no leader](stable-leadership.md) |
| Answer pings on a thread of their own, with a fixed timeout | Not built. Collector and host pauses stop that thread too, and every ping would cost a wake-up |
| **A stall raises the timeout as before, and the timeout falls by 1 ms for each ms in which no pong is overdue** | A starved node's pongs are overdue most of the time, so its timeout stays long. A pause of 200 ms is forgotten after 0.6 s |

Simulator, without CPU cost (`FailureDetectionTest`): a leader pauses once a second, and then stops. The time until the next commit:

| pauses | 7f39cdd's detector | now |
| --- | --- | --- |
| none | 680 ms | 660 ms |
| 100 ms | 690 ms | 690 ms |
| 200 ms | 1,140 ms | 680 ms |

The base timeout stays at 250 ms of silence. A false suspicion only starts a pre-vote, which needs 80 ms and ends at the leader's
next append. Under load, pauses of 300 ms therefore cause no election and fail no transaction in that test.

## Indirect paths

The last hop of a forwarded message now reports a suspected destination in every cluster with forwarding, as relays already did.
That removed the end-to-end pings and their separate timeouts.

| fault, in a simulated cluster of 144 nodes | before | after |
| --- | --- | --- |
| One node loses its three entry nodes of both other sites; time until it has committed on every shard | 34.6 s, the repair | 5.9 s with probing of the site's other nodes; 2.5 s with monitored relay links too |
| A node dies 10 s after the metadata group's leader, whose replacement then leads (`ControllerTest`) | The delay restarted | Replaced within 32 s |

A probed node is used only after it has answered. Otherwise each probe would make a site that is cut off appear reachable for 850 ms.

Wrong guess: that the 5.9 s came from choosing a dead substitute relay. Preferring confirmed substitutes changed nothing, and was
dropped. A trace of the suspicions showed that idle relays did not monitor each other, so the first messages found each dead
hop in turn. Monitoring those links raised the probes of an idle node from 89 to 95 per second.

The original victims of `LargeClusterTest` and its 45 s are back. At its default size they passed on the old code too, so each
fault also has a test of its own, which fails there.

## The pace of planned transfers

A transfer stalls its shard for about 200 ms. With all of a loop's shards moving within 0.5 s, four in ten were stalled at once, and with them
nearly every transaction. Commits fell from 16,000/s to 2,700/s, and the backlog was then partly refused. Transfers now take 2 s, unless the leader
lags or shuts down. Hot items pay with 1.5 s more of leaders in two sites.

| pace | errors in each return of the leaders |
| --- | --- |
| 0.5 s; exploratory, six nodes on four cores of a loaded machine at 16,000/s | 405 to 2,121, in all of seven returns |
| 2 s, the same setup | 0 in one return; 576 and 45,059 after two first failovers that took 3 s on that machine |
| 2 s, the runs below | 1 in fourteen returns together |

The two paces were not measured in turn on an idle machine. The simulator's CPU model showed no refusal at either.

## Under load

Commit 8b28b49 with the slower transfers, at 80,000/s. [docs/operators/failover.md](../docs/operators/failover.md) has the setup and the columns, and
[failover-runs.md](failover-runs.md) the runs of 0.1.0, whose worst took 2,973 ms. The two builds also differ in load control, storage and shard count,
so only the simulation above isolates the detector's gain. The runs, in order:

| fault | elected | resumed | marks gone (ms) | ordinary | hot (%) | errors: repair | return |
| --- | --- | --- | --- | --- | --- | --- | --- |
| pause-node, first | 641 | 983 | 1,209 | 99.91 | 56 | 9,263 | 0 |
| isolate-node | 642 | 1,033 | 1,033 | 99.96 | 62 | 0 | 0 |
| kill-node | 407 | 728 | 691 | 99.94 | 64 | 0 | 0 |
| kill-site | 408 | 759 | 769 | 100 | 84 | 0 | 0 |
| pause-site | 603 | 913 | 956 | 100 | 78 | 52,505 | 0 |
| isolate-site | 711 | 960 | 981 | 100 | 75 | 0 | 0 |
| pause-node | 617 | 903 | 1,098 | 99.94 | 58 | 11,179 | 0 |
| isolate-node | 655 | 908 | 924 | 99.94 | 59 | 0 | 0 |
| kill-node | 478 | 763 | 761 | 99.95 | 57 | 0 | 0 |
| kill-site | 422 | 768 | 731 | 100 | 81 | 0 | 0 |
| pause-site | 644 | 1,031 | 983 | 100 | 78 | 61,595 | 0 |
| isolate-site | 691 | 975 | 925 | 100 | 70 | 0 | 0 |
| pause-node | 594 | 922 | 1,070 | 99.79 | 51 | 9,554 | 1 |
| isolate-node | 663 | 1,013 | 1,043 | 99.96 | 63 | 0 | 0 |

- **Three runs miss 1 s, by 13 to 33 ms.** The figure waits for a commit in each of 1,024 token ranges, and is rounded up to the end of a 100 ms
  interval. Without any failover it lies 200 to 290 ms after the start of its measurement, at 60,000/s. A base timeout of 200 ms would gain 50 ms, but
  make pauses of 300 ms cause elections, and was not tried.
- **A resumed node causes errors for 2 to 3 s**, and one that was isolated causes none. Presumably it refuses clients while it reads the backlog in its
  sockets. That guess was wrong: see [node-return.md](node-return.md).

## Stalls in large clusters

On 300 one-core machines without a fault, nodes suspected a live peer 1,526 times in three minutes. In a later run on 60, the suspicions after the start came from three stalls, which up to twelve peers
noticed at once. Each suspicion ended within 0.2 s, so those nodes were silent for under 450 ms.

A failover saves nothing for so short a stall, and one node of a large site has a small share of the requests. A site's loss needs the short timeout, and looks different: none of its nodes answers.
So a node of a site of eight or more gets twice the timeout if another node of its site has answered a later ping. A killed process closes its connections, which counts at once.

`LargeSiteSuspicionTest` has no election for stalls of 450 ms, replaces a silent node within 0.8 s, and starts all elections within 0.5 s of the site's loss. **It was not measured on real machines.**
Sites of four nodes had four to eight suspicions in each of four runs, mostly while the nodes started, and keep the short timeout.
