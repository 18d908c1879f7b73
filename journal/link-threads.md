# Link threads

## Problem

7f39cdd needed 144 real cores for 150,000 transactions/s. All runs here used KVM guests with a tunnelled network, TLS and round trips
of 40, 60 and 80 ms. Each figure is one run, and each audit passed. A host's other tenants moved a machine's speed by up to a factor of two
within 30 s, so differences of a few points are noise.

| 7f39cdd on | offered/s | within 1 s: all, hot | p50 ms | a leader's cores: tunnel, loops, loops waiting for a core |
| --- | --- | --- | --- | --- |
| 10, 10 and 4 two-core machines | 60,000 | 99.07% | 134 | 0.8, 0.5, 0.3 |
| 5, 5 and 2 four-core machines | 90,000 | 98.6%, 58% | 143 | 1.4, 1.4, 1.2 |
| the same, three loops, a period of 3 ms | 130,000 | 88.9%, 47% | 195 | 1.2, 1.7, 0.8 |

## What the network costs

A program that only sent messages to the other nine machines of a site, and read theirs, measured the tunnel's two processes:

| messages/s | bytes each | the tunnel's cores |
| --- | --- | --- |
| 200, to one peer | 200 | 0.08 |
| 1,000, to one peer | 200 | 0.22 |
| 3,600 | 200 | 0.48 |
| 900 | 10,000 | 0.20 |
| 900 | 40,000 | 0.36 |

That is about 130 µs for a message sent and one received, and 3 to 5 ns per byte and direction. On four-core machines, 1,500 small
messages/s already took 0.7 to 0.8 core and 6,000 took 1.1 to 1.2, so the cost is mostly that of waking up. A busy machine pays about one core
whatever it does. **Four-core machines are therefore the better buy.** An in-site round trip took 2 to 8 ms in the median, depending on the
pair of machines and hardly on the load.

## Causes

- Each loop had a connection to each replica peer, so three loops sent three times the packets.
- A message on a shared link waited for three loops: its sender, the link's owner, and the owner at the other end.
- A node sent directly to three counterparts in each other site. Those links were one-way, so every second packet drew a bare acknowledgement.
- A loop ran tasks until its queue was empty. Under load its siblings refilled the queue, and iterations of 100 to 260 ms flushed nothing.
- Compression (8 µs), TLS and system calls were 18 of a leader loop's 74 µs per transaction.

## Design

One link thread for every three loops owns all links of a cluster that forwards, within 2,000 frames/s. The default loop count leaves it a
core. Counterparts are reached like any other node, and an iteration runs only the tasks that it found. The four changes were not measured
apart, and the runs after them also had [fewer shards](shard-count.md).

| 130,000/s offered | loop period, frames/s | within 1 s: all, hot | p50 ms | in-site round trip, hot hold (ms, p50) |
| --- | --- | --- | --- | --- |
| 5 and 5 four-core machines, 4 two-core | 1 ms, 1,600 | 97.0%, 85% | 116 | 15, 63 |
| | 2 ms, 1,100 | 97.1%, 86% | 118 | 17, 65 |
| | 4 ms, 1,100 | 94.4%, 51% | 176 | 26, 95 |
| 7 and 3 four-core machines, 4 two-core | 1 ms, 1,600 | 99.8%, 93% | 107 | 12, 61 |
| | 1 ms, 3,000 | 99.3%, 88% | 112 | 11, 61 |
| | 0.5 ms, 2,400 | 97.9%, 87% | 114 | 10, 59 |
| | 2 ms, 2,400 | 99.9%, 93% | 105 | 11, 59 |

The optimum is flat: what more frames save in waiting, they cost in cores. The two-core machines of the third site were overloaded, which
caused most of the failures; three four-core machines replaced them.

## What failed

- **A limit of 3 ms on an iteration's tasks** collapsed the cluster to 10,600/s. It kept ticks punctual, which hid a backlog of seconds from
  the admission control of the time.
- **A nice value of -10**, equal to the tunnel's, changed nothing that could be seen.
- **Pinning each loop to a core** lowered its wait for a core by a quarter to a half in adjacent phases, but not the hold. It would harm a shared machine.
- **CUBIC instead of BBR** was used in the runs of the table and not afterwards. They were not compared.
- **Wrong guess: bytes first.** A leader moves 1.6 KB per transaction each way, for about 0.3 core of the tunnel. Votes that carry only a change
  would save about a third of the log, but a follower would have to read the old item. That was not built.
