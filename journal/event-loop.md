# Event loops, peer connections and failure detection

## Problem

A wake-up or a system call costs 7 to 30 µs on the target VMs, against 48 µs for a whole transaction. The median latency
may exceed the round trip between sites by only 5 ms, which has to cover about four hops inside a site, two syncs and
two hand-offs between sites. So work must batch, but for well under a millisecond per hop.

## Pacing

A loop blocks in epoll while it is idle. Once events arrive more often than once per period, it sleeps for the period
instead, and producers stop waking it. It goes back when a third of its iterations find nothing.

`experiments/event-loop/LoopBenchmark.java` runs two one-loop nodes on loopback, with Poisson requests of 200 bytes and
short replies. CPU is that of both loops per exchange, without the producer's wake-up calls. Each cell has three
alternating runs of 2 s on 16 vCPUs that were shared with other work (load average about 75), so only large differences
mean anything.

    java --add-opens=java.base/jdk.internal.misc=ALL-UNNAMED --enable-native-access=ALL-UNNAMED \
      --sun-misc-unsafe-memory-access=allow -Dio.netty.allocator.type=pooled -cp 'dist/lib/*' \
      journal/experiments/event-loop/LoopBenchmark.java

| period | 20,000/s: CPU µs | round trip p50 ms | 1,000/s: CPU µs | round trip p50 ms |
| --- | --- | --- | --- | --- |
| none | 14.0, 13.2, 12.6 | 0.38, 0.29, 0.31 | 163, 107, 107 | 0.41, 0.33, 0.23 |
| 200 µs | 13.7, 11.0, 10.7 | 0.66, 0.73, 0.52 | 105, 89, 93 | 0.23, 0.23, 0.24 |
| 400 µs | 10.8, 9.8, 6.9 | 1.15, 1.11, 0.99 | 118, 88, 85 | 0.22, 0.19, 0.35 |
| 1,000 µs | 6.8, 5.3, 5.2 | 2.13, 2.01, 2.03 | 95, 111, 82 | 2.00, 2.05, 2.07 |

A round trip, which includes the hand-over from the producer, costs about two periods, so each hop costs about two
thirds of one. 1,000 µs halves the CPU again but would spend the whole latency budget on six hops. The default became 400 µs
(`loop_period_micros`), and [later](loop-period.md) 200 µs. At 1,000/s the two shorter periods do not engage, as intended. Busy cores batch by themselves,
so an idle machine should show a larger gain.

A comparison of periods and collectors on a whole cluster failed: on those same cores a cold cluster offered 8,000
transactions/s fell to no goodput at all, and the first run was discarded with the rest of the series.

## A period that follows the load

About 36 of 146 µs per transaction were paid per iteration. The loop's own utilization is a poor signal for a longer
period, because that fixed cost keeps it almost level between half and full load. The signal is instead the time for
which the thread waited for a core, from `/proc/thread-self/schedstat`: the period is `k` times the wait per iteration.

| setting | result |
| --- | --- |
| Three nodes on six cores of an 8-core guest, `k` = 0, 2, 4, 8 | No conclusion: identical 10 s runs ranged from 89% to 99.9% within 1 s. A fixed 1 ms gave 175 and 187 µs, against 193 to 217 µs at 400 µs |
| Twelve 8-core machines at 150,000/s, `k` = 4 against 0 | 3.4 to 3.6 cores on a leader against 3.7 to 4.1, and half the frames; p50 97 against 92 ms. Threads wait for a core even when three are idle, so the signal overstates the shortage |
| Three nodes on one core, 2,000/s on 30 machines | The machine was 77% busy at any period up to 8 ms, and 54% at 14 ms, with the same p50 of about 205 ms. An iteration cost about 800 µs: every wake-up finds the caches filled by another process |

So a node with its own cores uses `k` = 2 up to 2 ms, and one that shares a core `k` = 8 up to 15 ms. The deliberate
sleep of the latter does not count as lag, or admission control would refuse clients because of it.
[loop-period.md](loop-period.md) adds a second signal, the utilization of the cores.

## Who owns a connection

The first design had one connection per node pair, shared by the node's loops. Every frame would then pass from its loop
to the connection's owner and from the reader to the addressed loop: three wake-ups, or three periods, per hop. It would
save no system call either, unless the owner waited in order to merge frames. It was not built.

Instead each loop dials its own connection, and the first byte names the loop, so the acceptor hands the socket to its
loop of the same index. Replication between nodes with equal loop counts never crosses a thread, and bandwidth grows
with the loops. The price is `loops + 1` connections per peer, which [larger clusters](forwarding.md) pay for replica peers only. Both directions share a connection, so that TCP
acknowledgements travel with data.

The first version read that byte through a one-byte buffer and then replaced the allocator. Netty keeps the allocator of
a channel's first read, so accepted connections were read one byte per system call: pings worked, and no election ever
finished. The bytes that follow the first one are now carried over to the new loop.

Socket buffer sizes are not set, because that turns off autotuning and is capped by `net.core.wmem_max`, which is often
far below autotuning's limit. One connection carried 211, 285 and 288 MB/s of the 300 offered in 100 KB messages. That
bounds only the code path: the injected delay is invisible to TCP, so window limits were not measured.

## Injected delay

The receiver applies it, counting from a send time in the frame. A delay at the sender would add the sender's period to
every hop, and would lose the frames "in flight" when the sender is killed, which no real network does. For a configured
round trip of 40 ms, the shortest ones were 40.069, 40.057 and 40.045 ms, and the medians 42.1, 41.5 and 40.6 ms on the
overloaded cores.

`cluster isolate` works through a file that nodes poll every 40 ms, so it also holds for nodes that are paused or
restart. inotify would not do for hundreds of nodes, because a user gets 128 instances by default.

## Failure detection

The detector runs on loop 0, with a connection of its own so that pings never queue behind a snapshot. A separate thread
would go on answering for a node whose loops are stuck; as it is, a watchdog has to cover only the other loops.

- Timeouts run from the oldest unanswered ping, and the ping rate follows the rate of queries, between 1 and 20 a second.
  A fixed 50 ms would cost a gateway that talks to 300 leaders 12,000 messages a second.
- Any frame postpones suspicion, but only to twice the timeout. Otherwise the side that still hears would never notice
  one-way loss.
- Time during which the own loop did not run is not counted.
- After a connection failure, only the answer to a later ping clears suspicion, because older ones are still in flight.

TCP's retransmission timer doubles during a partition, so a connection can stay silent long after the network is back.
`TCP_USER_TIMEOUT` of 2 s and a connect timeout of 0.7 s replace it with fresh attempts. With three hosts in network
namespaces, TLS on and 1,024 shards, one host was cut off for 5, 12 and 20 s. Its peer suspected it after 258, 296 and
258 ms, and it was ready again 0.99, 0.57 and 0.68 s after the link returned.

## JVM

The first choice, by reasoning, was G1 with a 25 ms pause goal. It was wrong. These are single runs on three 8-core
machines with four loops each:

| collector | young pause on the leader | leader's CPU per transaction | remark |
| --- | --- | --- | --- |
| G1, 25 ms goal | 30 to 77 ms, several per second | no goodput | The young generation shrank to 100 MB, so most of it survived |
| G1, fixed young generation | 34 to 40 ms every 4 s at 20,000/s | not comparable (earlier code) | |
| Parallel, fixed young generation | 56 to 75 ms every 2.2 s at 45,000/s | 83 µs | A full collection could outlast the 300 ms failure timeout |
| ZGC | none | 104 µs at 35,000/s, same code as Parallel | Its concurrent phases pushed the loops into overload |

A young pause copies the transactions in flight, whatever the generation's size. So the default is G1 with half of the
heap as the young generation, which may shrink in a [burst](overload.md#latency-after-a-burst), and the lifetimes were shortened instead (batches are applied every 100 ms, not 200).
On one machine the leader's pauses are then 10 to 30 ms. Larger allocation prefetch distances gained nothing. Items and
tokens are off the heap, so the heap is a fifth of the node's memory.

`wold demo` runs four JVMs for half a minute. On two shared cores, with the optimizing compiler and 500 transactions/s,
44% finished within a second. With the first compiler tier alone and 200/s, 99.85% did. The two changes were not measured
separately.
