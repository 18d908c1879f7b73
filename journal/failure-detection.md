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
