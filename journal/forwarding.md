# Bounding the fan-out of the data path

## Problem

Every gateway and every coordinator talked to every leader, and each loop had its own connection to each. With 18 nodes
that was 94,000 packets/s per leader at 25,000 transactions/s, and the cluster collapsed near 70,000/s
([peak-on-real-machines.md](peak-on-real-machines.md)). With 96 machines a transaction took up to 27.5 frames
([scaling.md](scaling.md)). Those counts left out the pings: 20 per second to each node that was asked about, and as
many answers, on a further connection.

[`packet_cost.c`](experiments/packet-cost/packet_cost.c) measured the budget on eight one-core KVM guests with a
tunnelled network. Each cell is the range of three machines in one run of 4 s, for a frame sent plus a frame received.

| frames/s | connections | busy | steal | busy µs per frame |
| --- | --- | --- | --- | --- |
| 750 | 7 | 15 to 22% | 0 to 2% | 200 to 290 |
| 3,000 | 7 | 30 to 73% | 1 to 14% | 98 to 242 |
| 3,000 | 896 | 44 to 57% | 15 to 17% | 147 to 189 |
| 7,000 | 896 | 54 to 58% | 28 to 33% | 77 to 82 |
| 14,000 | 7 | 57 to 60% | 31 to 33% | 41 to 43 |

The tunnel batches once it is saturated, but a machine with time for other work can send about 3,500 frames/s. With 300
leader machines, 150,000 transactions/s would need about 15,000 each if every message travelled alone.

## Options

The first three rows are arithmetic for 300 machines in a site, not measurements.

| option | result |
| --- | --- |
| A grid in which every node relays, two hops | 34 links per machine and twice the messages. At a 4 ms period a frame still holds two messages, so it saves nothing |
| More dimensions, or a de Bruijn graph | Fewer links and more hops. Every variant came to 10 to 25 ms per message |
| **One relay for each group of about √N nodes, three hops** | 2N + K² frames per period for K relays: a tenth of the grid's. A node has one link inside its site. The relays carry the load, so on the smallest machines they need machines of their own |
| **Cross to another site through a replica peer** | Removes two thirds of the links for one more hop, on a connection that sends a frame in every iteration anyway. It does not lengthen marks |
| **One connection for all loops** to a node that is no replica peer | Divides those packets by the loop count, for a hand-over between loops. Replication keeps a connection per loop, because one connection carried only 42 MB/s at 40 ms |
| A direct path for the messages of hot items only | Not built. A mark also waits for the other participants' votes, so every coordinator would need a connection to every participant again |

Sites of up to three nodes are unchanged. The thresholds, 4 and 17 nodes, come from the same arithmetic and were not
varied. The shared links have a budget of 6,000 frames/s per node; 3,000 and 12,000 made no difference that a drifting
run could show.

## Suspicion without a link

| option | result |
| --- | --- |
| Replica peers or relays spread their suspicions | One stalled link would make a whole site avoid a healthy leader. Verifying each report would have 2,700 nodes dial 900 dead ones |
| The existing monitors, with relayed pings | Their idle pings alone would be 10 million messages per second |
| **A ping only when a caller asks and nothing was heard** | No timer and no idle traffic. A cut-off site is noticed at once through its entry nodes. For a single dead node, each sender loses one message first |

With relays, that ping proved to be most of the traffic, and the last relay's report replaced it
([thousand-machines.md](thousand-machines.md#the-second-design)).

Next hops and replica peers get a third of the pings while they send data.

## A paused relay must not replay old requests

A relay that is stopped for eleven minutes still has submits in its sockets. Their tokens were resent, committed and
expired meanwhile, so forwarding them would apply them twice. This was found by reasoning, before any run. A send time in
the envelope would have made safety depend on wall clocks. Instead a loop that did not run for 5 s drops what it holds
for other nodes, and all envelopes of the next second. The simulator uses relays in a quarter of its seeds, but not with
its short token window; `ForwarderTest` covers this rule.

## Result

Twelve 8-core machines on default settings, 3 million accounts, 150 s at 150,000/s (6dec15c and a longer loop period):
goodput 149,687/s, 99.81% within 1 s, 208 µs per transaction. Before, 18 such machines gave 19,873/s on default settings,
and 22 gave 148,963/s and 99.32% with a period of 4.5 ms. The per-shard watermarks
([commit-path-cpu.md](commit-path-cpu.md)) are in the same build, and were not measured apart.

The limit was then bytes, not packets. Each leader's single tunnel thread was 85% busy with 130 MB/s, and a TCP round
trip inside the site took 13 to 23 ms. That led to compressing frames. [scaling.md](scaling.md) and
[thousand-machines.md](thousand-machines.md) have the larger clusters, and [site-grid.md](site-grid.md) the grid that replaced these relays.
