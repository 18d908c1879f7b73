# One load control

## Problem

At 7f39cdd, gateways and leaders each had a limit on requests in flight that fell after 200 ms of loop lag
([overload](overload.md)). It had four faults:

- It counted requests, so 256 transactions of 100 items were its minimum.
- It acted after the lag, so a new leader started a failover's whole backlog in one iteration.
- It could only refuse. On two-core machines whose loops pause for 20 to 100 ms, it refused 1.5% at half of the capacity.
- It settled at 10 ms of lag. With 25 items, marks then lasted long enough for retries to sustain the overload.

The benchmark's client followed retry hints, which hid a fifth fault; see [Stock clients](#stock-clients).

## Design

[docs/operators/overload.md](../docs/operators/overload.md) describes the result (5721c18). It replaces both limits, their warm-up, the lower limit
after a takeover, and three lag averages. `OverloadTest` runs it in the simulator, where each protocol step costs CPU time.

| option | result |
| --- | --- |
| A budget in estimated time alone | In the simulator, on machines far slower than the estimate, the lag was 60 ms and goodput swung between 30% and 110% of the capacity. The budget now also shrinks with lag that lasts for two ticks |
| A budget of 2 ms | 14,500, 18,100, 16,300, 14,600, and later 14,100 and 16,000/s |
| **8 ms, shrinking with the conflict share** | 19,600, 18,200, 18,300 and 18,400/s between those. The profile showed larger batches: `send` fell from 7.5% to 4.5% |
| Always newest first | Not built. After a pause of 100 ms at two thirds of the capacity, the oldest write would wait for 300 ms instead of 100 |
| Gains of 5 and 10, and a fixed rise of 2 per second | In the simulator, goodput per 250 ms swung from 7,000 to 18,000/s around 12,500 |
| **Gains of 3 and 5, an accelerating rise, anti-windup** | 7,300 to 16,000/s in the first 2 s at three times the capacity, then 11,400 to 14,000. Anti-windup alone shortened the time until no first attempt was refused from 1.0 to 0.75 s |
| A target delay of 80 or 100 ms instead of 40 | Alternating every 6 s in three overloads of two minutes: 53,800 against 52,400/s, 52,100 against 52,700, and with stock clients 38,100 against 37,500. In the simulator, 1% more with 2 items and 1% less with 25 |
| **Reverted** (46f7263): raise the level by the ratio by which the throughput has fallen | In the simulator, goodput rose by 1%, but recovery from a threefold overload took 1.4 s instead of 0.7 |

The two budget rows are exploratory: periods of 4 s in one run, 45,000/s offered to three one-loop nodes on three cores of a busy machine.

The simulated recovery after 25-item overloads then failed twice, for reasons outside the queue:

- A coordinator took every item with one conflict for hot, and prepares hot parts one after another. It now follows the
  participant, which needs three conflicts.
- Leaders were shed a second after the overload had ended, because the other node's headroom was reported before the saturated
  node's recovery. The headroom must now last for two heartbeats.

## Against 7f39cdd

Exploratory: one run each of `scripts/benchmark-overload`, in this order on one cluster of three one-loop nodes on three cores, with 300,000 members.

| offered | goodput/s: old, new | on time from 2 s after (%) | slowest status page (s) |
| --- | --- | --- | --- |
| 9,000/s of 25 items, stock client | 2,853, 3,129 | 91.5, 100 | over 5, 0.14 |
| 1,500/s of 100 items, stock client | 90, 651 | 11.9, 100 | over 5, 0.13 |
| 3,000/s of 100 items | 45, 648 | 22.2, 100 | 2.6, 0.12 |

## Stock clients

The AWS SDK for Java 2.59.7 closes its connection after an attempt timeout, resends within 20 ms, and keeps the token. We expected it to
ignore `x-amz-retry-after`. It follows the hint, waited 0.9 s after a refusal without one, and stops after four requests.
`--client stock` does none of these three, so it is the harder load.

5721c18 held 80,000/s of stock clients on 12 cores, and **collapsed at 100,000/s**: 29,200/s of goodput, and 350,000 refusals/s. Two
seconds after the load had fallen to 80,000/s, 23% were on time. We had assumed that a refusal before parsing costs almost nothing.
On HTTP/1.1 it costs a `recv` and a `send`, about 25 µs on this virtual machine, and each refused transaction came back about six times.

So the gateway now waits out most of the retry hint before it sends the refusal (65f0e31). That costs a timer, and a client cannot resend on a
connection that waits. The extra cost of HTTP/1.1 in general is the same kernel time: of the 10.5% of a leader's loop that
responses took, about a tenth was outside Netty's write and its system call. We found nothing worth cutting.

### With TLS on real machines

On three four-core servers, goodput at 1.5 times the sustained rate fell to two thirds of it within 6 s. Two 6 s profiles of the leader's loops:

| share of the loops' time | near the sustained rate | at 1.5 times that |
| --- | --- | --- |
| Its own gateway: sockets, TLS, parsing and responses | 39% | 62% |
| of which TLS handshakes | under 2% | at least 9% |

A refusal costs that node most of what it costs to receive and answer a commit, and an excess transaction is refused 1.7 times. Each delayed
refusal also holds a connection, so the clients' pools grow by thousands of handshakes. We found no remedy inside the node:

| option | why it was not built |
| --- | --- |
| Refuse at the other sites' gateways first, or at the leader's first | Calculated from the profile's unit costs, all three orders give 20,000 to 23,000/s |
| A shorter delay | It saves handshakes once, and adds up to four refusals to each excess transaction |
| Fewer handshakes while the node refuses requests | `/ready` needs a handshake too, and cannot be recognized before it |

Part of the first measurements was the generator's fault. When a node closed one new connection, it failed all requests that waited for
any connection, and moved them to other sites. Without that, on two cores, requests without a reply fell from 739,000 to 3,300, and goodput at
21,000/s rose from 16,600 to 20,300/s (one exploratory run each).

## Connections

The listener accepted one connection per iteration, and now accepts 256. A loop starts 64 of them per iteration, or 4 with TLS.

At first, three times 10,000/s over TLS gave no goodput at all on three cores. The generator was saturated: it began a handshake
for each waiting request, and closed all of a silent node's connections at once, which no SDK does. With at most 64 handshakes at
a time from each of its threads, goodput was 7,900/s. We did not measure the server's pacing by itself.

## Restart of all nodes

A started node refused clients until its loop had no lag for 700 ms, and the refused clients' retries were that lag. With one core
per node and 8,000/s of stock clients, the first commit came 37.6 s after the kill. A node now admits clients as soon as it leads
a shard, or sees that no other node serves: 20.8 s.

**Goodput on such nodes was still under 10% at 17 s after that commit.** They skip the warm-up. In a profile, the compilers took 56% of
the leader's core, and about half of the loop's remaining time went to connections whose clients had timed out. Compiling ahead of
time would be the next design. [restart.md](restart.md) has the work on larger nodes.

## First results on 12 cores

Between 5721c18 and 70e0f25, stock clients' goodput in a threefold overload rose from 24,700/s to 88,700 and 92,300/s, and
refusals fell from 3,800,000 to 460,000. The delayed refusals were not measured apart from the other changes, the generator's included.

Three results missed their targets: the recovery with 2 KB items ([checkpoint-pacing.md](checkpoint-pacing.md)), the restart
([restart.md](restart.md)), and 96% on time with `--variant single-table` at 95,000/s. The last was an overload on a contended host. That variant has more
participants, and in one profile of each at 36,000/s the leader's loops took 35.0 µs per transaction against 30.7. The difference was in
the handling of prepares and votes.

## Three machines

[docs/operators/overload.md](../docs/operators/overload.md#measurements) has the last three of four rounds. The first, of a1368bf, had:

| workload | client | base rate | goodput at 1.5 and 3 times | on time after the worse (%) |
| --- | --- | --- | --- | --- |
| standard | `wold` | 50,000 | 48,200, 60,200 | 99.96 |
| standard | `stock` | 30,000; it sustained 33,000 | **26,100**, 27,200 | 99.95 |
| 25 items | `wold` | 7,500 | 10,300, 10,800 | 99.96 |
| 25 items | `stock` | 7,000 | 9,960, 7,540 | 99.97 |
| 100 items | `wold` | 1,200 | 1,790, 1,810 | 100 |
| 100 items | `stock` | 1,200 | 1,690, 1,730 | 99.97 |
| 2 KB items | `wold` | 12,000 | 16,200, 18,600 | 99.93 |
| 2 KB items | `stock` | 11,000 | 14,600, 13,700 | 99.97 |

Its restarts took 3.0 and 4.8 s from the first commit. Two misses of the later rounds were not profiled:

- **2 KB items fell to about 40% of the base rate** in two of four rounds. In one that we examined, the leader's three loops used 2.0 to 2.5 cores during the first overload, and its collector almost none.
- **100 items fell to 941 and 1,010/s** at 1.5 times the base rate, but reached 1,700/s at 3 times. Both were the first overload after a restart, and the compiler became active as it began.
  A refusal's first deoptimization is the suspect.
