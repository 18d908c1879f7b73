# Retry slots

## Problem

A hot counter gets 10 purchases/s, and each holds it for a round trip. A loser is cancelled, and its retry needs another
round trip. The only control is the time of that retry. With the [first schedule](overload.md#retry-slots), the hot p99
was 350 to 510 ms against a target of 300, and 83% finished within 1 s on the `far` profile against 98%.

The [first simulation](experiments/hot-counter/README.md) had predicted 256 ms and 99.0%. It differs from a cluster in two
ways. It knows exactly when each mark ends, so no retry is early; an early retry leaves the item idle for a whole hold. And
its clients leave after 1 s, so a writer that is already late never takes a slot from one that is not.

The protocol does forbid reserving an item: an unmarked item must be given to whoever asks. But the earlier conclusion,
that the targets need a reservation, was wrong. A writer that arrives a millisecond before another has priority without one.

## Model

`experiments/hot-counter/simulate_retry_slots.py`, 200,000 purchases per cell. Share within 1 s, and p99 in ms:

| policy | hold 42, no jitter | 42.4 ± 1.2 | 45 ± 2.4 | 58 ± 8 | 70 ± 12 | 82, no jitter | 82.4 ± 1.2 | 85 ± 2.4, site a down |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Retry at once | 372 | 425 | 454 | 99.4% | 96.6% | 86.1% | 84.8% | 82.8% |
| The first schedule | 248 | 284 | 372 | 99.2% | 93.4% | 95.2% | 89.1% | 78.9% |
| **The present one** | 232 | 258 | 308 | 99.85% | 97.4% | 99.6% | 98.7% | 97.5% |
| without its 1 s timeout | 232 | 258 | 308 | 99.8% | 95.6% | 98.1% | 93.5% | 85.8% |
| without older writers first | 240 | 264 | 327 | 99.3% | 93.4% | 99.6% | 98.2% | 95.4% |
| Hints that know the future | 184 | 186 | 204 | 100% | 100% | 99.7% | 99.7% | 99.4% |
| A queue in the server | 162 | 164 | 182 | 100% | 100% | 99.8% | 99.7% | 99.5% |

The last two rows drop late writers and have no jitter, so they show what no schedule can exceed. The targets are inside
that bound. The rest of the distance is jitter and hold time: about 20 ms of p99 for each millisecond of hold, with its jitter.

The present schedule (`RetrySchedule`) plans each slot from the current mark, so a fresh arrival that takes the item moves
only the writers that it displaces. It needs a writer's age. A header would have needed changes in every client, but a retry
has the same payload digest as its first attempt, so four bytes of that in `Prepare` are enough. Different clients can send
equal payloads, so only a slot near the present matches.

## What did not help

These ran in a variant of the model, partly with the hold times and arrival errors of a traced cluster. That variant gave
282 ms and 97.8% for the first version of the schedule (`2eabda4`), where the cluster gave 279 ms and 98.0%.

| idea | result |
| --- | --- |
| Two or three writers per slot, a few milliseconds apart | 95.0 and 94.4% on `far`, against 96.6% with one. A loser's round trip is as long as a hold, so it misses the next slot too. A parameter search chose one writer per slot from three starts |
| A writer with a distant slot also tries just after an earlier one, in case that is early | 97.9 to 98.2%, against 98.2% |
| Never serve a late writer | 98.3% against 98.2%, and 1.7% instead of 0.6% never finish |
| A margin that grows with the jitter | 93.4% against 97.8% at a hold of 70 ms. The margin now ends at 3 ms, and the jitter term at a twelfth of the hold. That last limit gains 0.3 to 1.3 points with the traced jitter scaled up, and loses 0.3 with the jitter of the table above |
| Prepare the hot item last, and send its `Commit` before its vote is durable | Not built. It takes an in-site round trip off the hold and adds one to each attempt. Estimate: 14 ms less p99 on one machine; with 15 ms inside a site, 99.2% instead of 98.2% at a hold of 66 ms, and 95% instead of 91% at 76. It is the next step if in-site round trips stay that long |
| Apply the hot item's write without a mark, after the other votes are durable | Not built. It has no conflicts at all, but overlapping transactions then both commit, and a condition sees an uncommitted value |

## On a cluster

Three one-loop nodes and the generator shared three cores of a busy machine. To get 9,000 hot purchases in 15 s, a patched
generator sent 20% of 3,000/s to 60 hot merchants. The two schedules alternated in one cluster. The hold was 42.0 to 42.5 ms
and 82 ms in the median. Every audit passed.

| | the first schedule | the present one |
| --- | --- | --- |
| `standard`: hot p99 (ms) | 447, 326, 305 | 297, 264, 275 |
| `standard`: within 1 s (%) | 99.93, 100, 100 | 100, 100, 100 |
| `far`: within 1 s (%) | 90.0, 91.4, 87.4 | 97.9, 98.9, 99.3 |
| `far`: attempts per commit | 3.5, 3.3, 3.8 | 2.5, 2.4, 2.4 |

Other runs missed the p99: 319 to 347 ms at 8,000/s, and 372 and 418 ms at 3,000/s while the machine was so busy that
ordinary transactions had a p99 of 95 ms or more. `skewed-hot` at 8,000/s moved the ordinary p99 by 5 and 8%. `no-jitter`
kept 99.99% within 1 s. `single-counter`, whose clients ignore hints, committed 17.7/s over 6 s and 21.3/s over 12 s.

A retry arrives 0.8 ms after its slot in the median, and 90% arrive within 2.3 ms. On `standard`, 80% of the retries win
their slot, 2% are early, and the others find that another writer has taken the item.

### With the leader site down

The hold is then 82 ms. One run each, of 30 s from 10 s after the kill:

| generator | hold: median, p95, p99 (ms) | hot within 1 s |
| --- | --- | --- |
| Each request of site a goes to b or c at random | not traced | 94.1%; site a's clients had four times the failures of the others |
| Each transaction keeps its substitute site | 82.0, 87, 105 | 96.8%, equal at all sites |
| The same, on a busier machine | 84.5, 105, 171 | 91.0% |

A hint fits one path, and the paths through b and c differ by 40 ms. The Java client already kept its site.

The target of 98% is not met in these runs. On `far`, which reached it, the hold's p99 was 85 ms. With one follower left,
each stall of its disk or process lengthens every hold, and an item that is 87% busy drains such a backlog slowly. A replay
of the trace with other windows and outlier limits for the estimate saved at most 1 ms per slot, so they are unchanged.
