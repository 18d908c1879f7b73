# Hot items on a network with jitter

## Problem

At 140,000/s on real machines only 54% of the hot purchases were on time. A trace of one leader's 18,000 hot evaluations showed why:

- Holds averaged 72 ms, so an item was 72% busy.
- Retries missed their slots by -24 to +84 ms (p10 to p90). **An attempt won 27 to 32% of the time at any age**, which is the chance of a random arrival.
- The median gap between a writer's attempts was 247 ms, so only four fitted in a second.

## Model

[`JitterModel.java`](experiments/hot-counter/JitterModel.java) draws, in its version of 388258d, each message's delay from a log-normal distribution. Percent on time:

| policy | median hop 2 ms | 4 ms | 6 ms | 8 ms |
| --- | --- | --- | --- | --- |
| As before | 99.99 | 99.61 | 95.9 | 78.5 |
| No slots | 99.84 | 98.93 | 95.0 | 79.7 |
| Late writers wait six holds | 99.99 | 99.65 | 96.1 | 81.2 |
| and the deferral is 16 ms longer | 99.99 | 99.76 | 97.2 | 86.1 |
| or 32 ms longer | 99.98 | 99.57 | 96.8 | 88.0 |
| 16 ms, and a writer older than 300 ms takes a free item at once | | | 98.7 | 90.7 |

Wrong guess: the trace suggested that slots only waste the deadline, but dropping them gains a point at most, and loses on a quieter network.

## On real machines

Comparing phases of a run was useless, because the hosts' noise moved the result by ten points. So each shard drew its policies at random every 20 s, and a
trace counted the writers that took over 870 ms from their first evaluation. Twelve four-core machines at 150,000/s, 120 s; each cell is the mean of six
leaders' percentages. The first two rows are one run, and the others a second run on busier hosts.

| change | late without, with | leaders that gained |
| --- | --- | --- |
| **An urgent writer takes a free item without a deferral** | 18.7, 16.2 | 6 |
| **The coordinator waits twice the deferral's round trip, at most 35 ms**, instead of once, at most 25 | 18.1, 16.9 | 5 |
| It waits until the other votes are durable | 24.1, 23.3 | 5; not kept, since the model says that it loses on quieter networks |
| Timely writers retry at once | 24.2, 23.2 | 5; not kept, for the same reason |
| Reject without a deferral if the mark is under 15 ms old | 22.3, 25.2 | 0 |

Late writers now wait eight holds. That was measured only in the model. Its cost is that a late purchase is later still: with 91% on time, about 1% of the hot
purchases passed the generator's limit of 5 s.

## A deferral of fixed length

Waiting for twice an attempt's *own* round trip tripled that round trip's jitter, so the change above also made retries miss their slots. The present
model has heavier tails. Percent on time:

| the deferred `Prepare` is sent | median hop 4 ms | 5 ms | 6 ms | 7 ms |
| --- | --- | --- | --- | --- |
| No deferral | 96.6 | 91.4 | 84.5 | 77.1 |
| Twice its round trip later | 98.4 | 97.0 | 94.8 | 91.7 |
| **At a fixed age of the attempt** (c293f0b) | 99.5 | 98.6 | 96.7 | 93.2 |
| At a fixed age of the request, which needs the gateway's clock | 99.6 | 98.7 | 96.8 | 93.4 |
| and after the other tentative votes | 99.6 | 98.7 | 96.8 | 93.6 |
| After the other durable votes, as a last agent with an exclusive mark | 98.7 | 96.9 | 94.1 | 90.6 |
| At the writer's slot, which would be a queue | 99.7 | 98.9 | 97.3 | 93.8 |

So a queue in the coordinator would gain almost nothing. On 7, 3 and 2 four-core machines at 150,000/s, [alternating every 4 s](loop-cycle.md#method), the fixed age took the hold's
p90 from 80 to 82 ms to 72 to 75. Hot purchases went from 97, 97 and 98% on time to 99, 99 and 98%, in the phases that a stalled generator did not disturb.

These gained nothing in ten phases each, while the second site's hosts were slow:

| change | hot purchases on time |
| --- | --- |
| None | 94.0% |
| Wait for the other tentative votes (a9f7ee5, reverted) | 93.7% |
| and urgency from 200 ms instead of 400 | 94.3% |
| or an age of 26 ms instead of 35 | 93.8% |
| or the priority path for every hot vote | 94.6%; in another run, 94.9% with and without |

Nothing here queues or reserves. A deferral's length does not depend on the mark, and whoever meets a mark at evaluation is cancelled.
