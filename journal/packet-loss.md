# Packet loss between sites

**Problem.** Each loop had one TCP connection to a peer. At 20,000 purchases/s it carries 80 Mbit/s, and with Reno at 0.1% loss it carried 10.
An unprivileged user on Debian cannot choose BBR.

## Options

One node per site with one loop and TLS, round trips of 40, 60 and 80 ms, and 1,500-byte packets, with delay and loss below TCP.
Each cell is one run of 12 to 20 s at 20,000 purchases/s on a busy machine: the share on time, p50 and p99 in ms.

| design | no loss | 0.1% | 1% | late hot purchases per second at 1%, of about 400 |
| --- | --- | --- | --- | --- |
| One Reno connection (f33c1e6) | 98.4%, 79, 233 | 5.6% | not run | |
| One BBR connection (f33c1e6) | 99.99%, 60, 162 | 99.84%, 94, 305 | 96.5%, 161, 791 | 172 |
| One stream of Netty's QUIC, with BBR | 100%, 51, 140 | 98.6%, 71, 275 | 65.7%, 341, over 5,000 | 292 |
| Stripes with parity, opened at the onset | | | 86.7%, 120, 315 | 70 |

- **BBR fixes the window, but not head-of-line blocking.** At 1%, three packets are lost per round trip, so the link always waits for one.
- **QUIC blocks in the same way.** A follower's loop took 0.51 cores without loss, against 0.43 with TCP. It also needs UDP in firewalls. One stream per shard was not built.
  The prototype is the commit "Prototype QUIC between sites", which is reverted. It was measured before the stripes existed.
- **Stripes that open at the onset come too late.** Of 32,076 late purchases, all but about 100 fell in the first 3 s, during 700 handshakes and the compilation of cold code.
- **One connection per shard** was rejected on paper: the shard count would limit the bandwidth, and each flush would write to every connection.

## Design

A frame goes to the primary connection if it fits the free congestion window, which `TCP_INFO` reports, and the link is not lossy. Otherwise it is cut into pieces for
additional connections, the stripes. That also covers slow start after an idle period.

- A stripe has one piece in flight, which is smaller than Reno's usual window at the measured loss. So a loss delays only that piece.
- Reed-Solomon parity replaces delayed pieces. TCP still retransmits everything, and the receiver restores the order, so no protocol changed.
- A healthy link opens its stripes in advance, and sends one block with parity per 1,000 packets.
- The stripe count is the congestion window. It shrinks at 25 ms of queueing or 10% of retransmissions, and parity then stops for 10 s.
- A peer whose probes need 20% of retransmissions is cut off until they fall to 5%, but only while the third site is healthy.
  Without that condition, 15% loss on all links stopped a light load that 0.3.0 served (`LossyPeerTest`).

## Result

Three alternating runs at 12,000 purchases/s with Reno, on six cores in all, with 8 s for each loss rate. Every audit passed.
The loops poll more often at this load, so the CPU figures cannot show a small cost.

| | f33c1e6 | stripes |
| --- | --- | --- |
| On time at 0.1% | 20.0, 26.7, 13.8% | 99.997, 99.997, 99.995% |
| On time at 1% | 0, 0, 0% | 99.993, 99.997, 100% |
| p50 and p99 at 1%, in ms | over 5,000 | 51 to 62, and 141 to 172 |
| p50 without loss, in ms | 52, 49, 47 | 53, 48, 54 |
| CPU µs per purchase without loss | 194, 183, 182 | 189, 182, 191 |
| The same at 1% | | 194, 168, 181 |

## Each change

| change | before | after |
| --- | --- | --- |
| Search for an idle stripe from the oldest, dial as many as the backlog needs, and copy a piece that exceeds the primary's window | 37% on time at 0.1% and 20,000/s | 99.996% at 12,000/s; the rates differ |
| Small frames wait 2 ms to share a block | 103 Mbit/s at 1% and 12,000/s | 84; 57 without loss |
| Stripes open in advance | 86.7% at a sudden 1% and 20,000/s | 99.99% at 12,000/s; the rates differ |

A test on real sockets found that the sender did not count the frames written before the handshake, so the receiver discarded later blocks.

## The leader's loop

A two-core node has one loop. In a profile at 1% loss, the transport took 30 µs per purchase of the leader's loop, against 17 without loss. A trace showed no false
congestion at 10,000/s, so that guess was wrong. A stripe's round trip does include the wait for the receiving loop, which reached 12 ms of the 25 that count as congestion.

| change | method | before | after |
| --- | --- | --- | --- |
| Parity is computed by a loop that the compiler vectorizes | ns per byte, with warm caches | 0.54 | 0.12 |
| A stripe that has retransmitted is read twice per round trip | `TCP_INFO` calls/s in `ModelLink` at 100 Mbit/s | 10,300 | 6,000 |
| A piece's size is rounded up | The measured loss from which it has two packets instead of three | 1.44%, which a true 1% reached | 2.25% |
| Stripe threads encrypt and write the pieces | µs per purchase that left the leader's loop, with those threads' wake-ups | | 10 |
| After congestion, the window grows by an eighth per 100 ms | The queue of a full `ModelLink` after 10 s, 16 seeds | 0 to 121 ms | 1 to 39 ms |

Three alternating runs of `loss-1` at 12,000/s, with a profiler, without a warm-up, and on cores that other programs used too. Every audit passed.

| | before | after |
| --- | --- | --- |
| % on time (target: 99) | 99.2, 87.3, 93.1 | 99.996, **91.3, 98.8** |
| The leader's loop, µs per purchase for sending pieces | 15.0, 17.8, 13.1 | 5.7, 4.6, 5.8 |
| Its stripe thread | | 10.5, 8.8, 10.7 |

So the work moved to the second core, and its sum did not fall. A one-core node gains nothing.

The test of that queue had sampled one instant, and would have failed with 7 of the 16 seeds. It now samples for 5 s.

The first version of the stripe threads built a stripe's pipeline on the loop. The handshake then sometimes bypassed TLS, and the peer closed the stripe.

## Limits

- **1% loss misses its target of 99% at higher rates.** In one run each of `scripts/benchmark-events`, 88.5% were on time with one node per site at 25,000/s (p50 137 ms),
  and 98.4% with four at 50,000/s. Those runs predate the changes above, and were not repeated. At 16,000 and 38,000/s, [single runs](../docs/operators/failover.md) had 99.996 and 99.987%.
  With 0.5.0, one run of 12 s each had 100% at 17,500/s and 99.998% at 25,000/s, so the miss no longer shows.
- **A site with 20% loss is cut off too late.** At 8,000/s, 5.3 s of traffic were late, against a target of 0.4 s. The probes need about 4 s to collect their evidence.
  The data links would have it sooner, but their own congestion can look the same. They now report a collapse, in `ModelLink` after 500 ms, while a silent peer is suspected after 300.
  `StripeSenderTest.busyLinkReportsACollapseAsSoonAsASilentPeerIsSuspected` is expected to fail.
- **Parity needs bandwidth.** A cap of 60 Mbit/s for a load of 57 left 99.995% on time, against 100% for f33c1e6. Directly after 1% loss, an earlier build had 77% under that cap.
- **Snapshots use one connection,** so that they take no bandwidth from commits. Under loss they are as slow as before.
- **Links that carry only probes** see too few packets to detect 1% loss, and their nodes suspect each other briefly a few times a minute.
- **Nodes with the same host use no stripes,** so local clusters do not run this code.
