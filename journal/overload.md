# Overload control and retry slots

[load-control.md](load-control.md) has the design that replaced the concurrency limits of this entry.

## Problem

The first cluster did not degrade at saturation; it stopped. With 50,000/s offered to three 4-loop nodes that could
serve about 30,000/s, goodput was 0 for the whole run, while the servers used 10.7 cores and committed 2,400/s too late
to count. The baseline does the same at 35,000/s ([baseline](baseline.md)). A profile of that state showed four causes
that fed each other:

1. Admission refused only above 100 ms of loop lag. A request passes through about seven loop iterations, so by then
   every admitted request missed its second.
2. After 400 ms without an answer, a sender tried another replica. The leader was only slow, so each such try produced a
   redirect, and each redirect made the coordinator walk all its attempts (8.6% of the leader's CPU).
3. G1's pause goal shrank the young generation to 100 MB, less than the transactions in flight, so that pauses of 30 to
   77 ms came every 150 to 350 ms.
4. Retries competed equally with first attempts, although only first attempts could still finish in time.

## Options

| option | result |
| --- | --- |
| A fixed lag threshold | The collapse above. A low threshold would refuse everything after each garbage collection |
| A limit from latency over a learned minimum | Not built: the minimum changes from 40 to 60 or 80 ms at a failover, which is when a wrong limit hurts most |
| **A limit on work in progress that falls while the lag stays above 10 ms for 200 ms** | With causes 2 and 3 removed at the same time: 19,000/s of goodput with 60,000/s offered, where there had been 0. The gains were not measured apart. HTTP handling, mostly of refusals, then took about 30% of the leader's CPU; the gateway's own HTTP/2 streams cut that ([gateway](gateway.md)) |
| Shed a client's retries at 70% of the limit (`amz-sdk-request`) | Kept. Not measured by itself |

Gateways and leaders use the same limit. A gateway also lowers its limit when over 10% of its answers are refusals, so
that remote sites refuse before they parse. Nothing that has started is refused, so replication, resolution and
recovery need no priority queue: they are the only work left when admission closes.

## Retry slots

The first design spaced slots by one hold time, up to 700 ms ahead, as in the
[hot-counter simulation](experiments/hot-counter/README.md). On a loaded cluster only 58% of hot purchases then finished
within 1 s, with a median of 727 ms and only 2.3 attempts each: clients waited while the item was idle. That simulation
had assumed holds without jitter and clients that leave after 1 s. The first guess, the 5 ms granularity of the timers,
was wrong or not enough; precise times did not cure it.

`simulate_retry_slots.py` adds jitter and clients that retry for 5 s. Share within 1 s, and p99:

| schedule | hold 42 ± 2 ms | 48 ± 6 | 55 ± 12 | 82 ± 2 |
| --- | --- | --- | --- | --- |
| 700 ms ahead | 100%, 381 ms | 99.1%, 951 | 83.2% | 58.0% |
| 300 ms ahead | 100%, 381 | 99.2%, 938 | 89.4% | 67.5% |
| 150 ms ahead | 100%, 365 | 99.4%, 851 | 92.7% | 73.5% |
| 80 ms ahead | 100%, 373 | 99.6%, 789 | 94.6% | 77.4% |
| none: return when the mark ends | 99.98%, 447 | 99.7%, 762 | 96.0% | 80.2% |

A slot reserves nothing, so each fresh arrival that takes the item shifts the whole schedule. Slots help only a few
places deep. The schedule now ends at 120 ms; later retries are spread 6 ms apart, which bounds the cancellations of an
oversubscribed item at about 170/s. On a cluster at 25,000/s the hot p99 was 350 ms with slots and 457 ms for clients
that ignore them (one run each).

No policy in this table reaches a p99 of 300 ms, or 98% at an 82 ms hold. We concluded that both would need a reservation
or a queue, which a no-wait protocol rules out. That was wrong: [retry-slots.md](retry-slots.md) has the schedule that replaced this
one. The table's model is in commit `6ad1f28`.

A plain write used to count toward the limit for a fixed 50 ms, so the limit did not see plain writes pile up behind slow
replication. It now counts until its entry commits or its leader's term ends.

## Congestion that no loop sees

On real machines at 80% of the sustained rate, commits resumed 0.7 s after a kill of the leader node, and then goodput
fell to zero and stayed there. The loops lagged by only 3 to 7 ms. The queue was in the saturated link between the two
remaining sites, and resends every 400 ms kept it full. A gateway now also counts a tick as congested when most of its
answers took over 500 ms, and later resends wait twice as long.

## Three times the sustained rate

A burst of 3 times 75,000/s gave 16,400/s of goodput, and latency was normal 4.3 s after it. The generator was saturated,
its HTTP/2 client never reset a stream that had timed out, and each refused arrival was sent about three more times.

| change | commit | result |
| --- | --- | --- |
| The generator writes its own HTTP/2 frames, stops at an unwritable socket, and resets timed-out streams | 4a3415c | About 14 µs per request. On one loop per node, 3 times 14,000/s: 14,600/s, with 1,041,000 refusals and 279,000 requests dropped by the generator |
| A gateway's refusal carries `x-amz-retry-after`, from 100 ms to 1 s by the share refused in the last second | 0f3cae9 | The same test: 16,300/s, 646,000 refusals, 98,000 dropped. One run each, and the request patterns of [gateway](gateway.md) came at the same time |
| The limit falls in proportion to the lag, from the peak of the work in progress since the last tick | 941bb2b | The last two rows of the next table |

The following runs used 12 cores for three nodes, 12 generator threads, 1,000,000 members and a burst of 15 s. Every audit passed.

| commit | offered | goodput in the burst | worst second | normal after |
| --- | --- | --- | --- | --- |
| e70003c | 3 × 75,000 | 70,600; 68,100 | 64,000; 2,000 | 0.1; 0.8 s |
| e70003c | 3 × 90,000 | 55,100; 25,900 on a host that withheld 7 cores, already overloaded before the burst | 0; 14,000 | 0.6; 0.5 s |
| e70003c | 3 × 105,000, overloaded before the burst | 70,200 | 52,000 | 2.7 s |
| e70003c | 1.3 × 90,000 | 90,500 | 77,000 | 0.5 s |
| **941bb2b** | 3 × 80,000 | 108,100; 111,800; 120,200 | 77,000; 68,000; 53,000 | 0.8; 0.9; 1.1 s |
| 941bb2b with a lag threshold of 20 ms | 3 × 80,000 | 90,700; 92,900; 115,300 | 25,000; 7,000; 33,000 | 1.0 s each |

The two commits ran on different hosts, and 941bb2b also has other changes. Two faults of the old rule explain its rows:

- **It fell too slowly at the onset.** A tick removed at most 4.8%, and ticks are rare when iterations are long. The
  backlog outlived the clients' timeout, and up to 336,000 requests were resent and settled.
- **It fell too far afterwards.** Each decrease started from the count at the tick, which lacks everything that the
  iteration had just finished. Goodput stayed near 70,000/s, which is what the gateways admit at their minimum limit, with
  over two cores idle.

A higher threshold was expected to gain from larger batches. It only deepened the dip at the onset, so it stays at 10 ms.
That dip remains: the second second of the burst has 40 to 70% of the later goodput. Site a's clients get half
the share of the others', because their gateways run on the leaders' loops.

A refusal costs 0.7 to 1.1 µs without its share of the system calls (`GatewayBenchmark 2 20 refuse`). That lower bound gives
the strictest target. With a sustained rate S at c µs per transaction and R refusals per second (`errors_per_s`), the capacity
that remains is S − R × 1 µs / c, which is about 2,000/s less than S here.

These clients follow the retry hint, and drop a refused request whose retry would start after their 1 s timeout. Clients
that ignore the hint were not measured on the full machine. The generator dropped up to 3,600 of 4,900,000 requests in the
runs of 941bb2b.

## Latency after a burst

After three times 70,000/s, refusals ended within 1 s, but latency was normal only after 5.4 s. The suspects were backed-off
retries, a checkpoint and an oscillation of the limit. The timeline showed no errors after 0.4 s, but a dip every 1.75 s, which
is the interval of the leader's young collections. A pause of about 35 ms is enough to fail the criterion for its 100 ms. The
collector's logs of a small cluster showed two ways in which a burst lengthens later pauses:

1. **The in-flight tables never shrank.** Each insertion then dirtied its own card: 45,000 cards per pause instead of 10,000, until
   a restart. Pauses went from 12 to 26 ms before the burst to 18 to 42 ms after it.
2. **Evacuation failures.** Humongous arrays took up to 185 MB of a 614 MB heap, of which half was a fixed young generation. One
   series of failures stalled the leader for 284 ms, two seconds after the burst.

These are consecutive 12 s bursts of three times 15,000/s, on three one-loop nodes that share three cores of a busy machine.

| change | normal after, s | cards per later pause | evacuation failures on the leader | goodput in the burst, 1,000/s |
| --- | --- | --- | --- | --- |
| none | 1.4, 3.9, 8.7 | 43,000 | not counted | 23, 26, 30 |
| tables shrink (6477208) | 1.4, 2.7, 2.8 | 9,000 | some | 19, 25, 32 |
| with `SurvivorRatio=2` | 5.0, 9.9, 1.4 | 9,000 | 54 | 23, 30, 29 |
| with a young generation of 25 to 50%, and `G1ReservePercent=25` | 1.6, 2.2, 2.2 | 9,000 | 11 | 21, 31, 29 |
| the same, and 4 MB regions | 0.6, 4.4, 4.3 | 9,000 | 1 | 28, 30, 32 |
| **that young generation and 4 MB regions, default reserve** (c8b8c5c) | 1.7, 2.4 | not read | 2 | 27, 33 |

Larger survivor spaces were meant to stop the promotion of transactions in flight, and did not prevent the failures. The larger
reserve was dropped because it started a marking cycle at every third collection under normal load.

The counts of cards and failures are clear, but the recovery times are too noisy to rank the rows, and 2 s is not met
reliably. The first pause after a burst still copies about twice the usual amount, and pauses with equal work took from 13 to 46 ms
on these shared cores. Only a leader that keeps fewer objects per transaction in flight would shorten them.
