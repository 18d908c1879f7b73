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
| Prepare the hot item last, and send its `Commit` before its vote is durable | Built later: [below](#preparing-the-hot-item-last). The estimate of 14 ms less p99 on one machine was wrong |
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

## Shard order and the vote timeout

Six of 100,000 seeds on `6c7036f` ended with "no call returned Committed". All had leaders in two sites, round trips of
over 100 ms between them, a vote timeout of 300 ms and a request timeout of 1 s. No mark or shard was stuck. The final write
of all keys had several hot participants, which are prepared in shard order, but its vote timeout ran from `Begin`. So the
coordinator abandoned attempts in which every Prepare was answered promptly. The second attempt committed after the gateway had
answered "in progress". The client's next token then conflicted with it, which kept the items hot.

The timeout now restarts with each Prepare that waited for an earlier vote, a deferral or a first SizeReport. Resends and
further SizeReports do not restart it, so the number of restarts per participant is bounded. The cost is that a silent
participant holds the other marks longer, by the time that the earlier steps took. A timeout proportional to the number
of hot participants was not built, because it would lengthen that hold on a fast network too.

The table counts attempts in the liveness phase on `6c7036f`. The new rule was enabled only from the start of that phase, so
the faults are the same. With it, all six seeds pass.

| seed | abandoned before, until the seed failed | abandoned after, until it passed |
| --- | --- | --- |
| 7728 | 79 | 28 |
| 11664 | 54 | 2 |
| 13280 | 55 | 3 |
| 38528 | 61 | 1 |
| 62411 | 109 | 9 |
| 96643 | 106 | 16 |

In seed 7728, one remote Prepare and the replication of its vote take about 310 ms, so most first attempts still exceed
300 ms. `VoteTimeoutTest` shows the defect with the default 700 ms: eleven hot participants, 80 ms each.

## Preparing the hot item last

On real machines a message inside a site takes 5 to 45 ms, and each hold contained two: the durable vote and `Commit`.
[The protocol](../docs/contributors/protocol.md#hot-items) now has a `Deferral` and a `ConditionalCommit`. The model was changed first.

| choice | reason |
| --- | --- |
| The participant decides what is hot | It sees every conflict, and one of 768 coordinators sees few. Its `Deferral` takes the very round trip that the coordinator would have waited, so nothing has to be spread |
| The message names a vote id | Without one, a duplicate `Prepare` and a duplicate of the message apply a token twice (`CONDITIONAL_VOTE_ID`). The cost is that a hold is no shorter than an in-site round trip |
| It is not an early `Commit` | That releases a vote with another id, with which the attempt can still commit (`CONDITIONAL_KEEPS_OTHER_VOTE`) |
| No timer at the participant | Keeping a `Prepare` until its slot would remove the jitter, but is a queue |

### In the simulator

`HotItemLoad` in the simulator's tests runs the production classes without CPU cost: 24 hot items, six nodes per site, 30 s.
An in-site message takes 0.5 to 1.5 times the stated delay. Each cell is the mean share within 1 s of three seeds, which
differ by up to 1.6 points. Transactions had one hot item here.

| in-site delay, condition | before | deferral (`f81c3bd`) | median hold, margin by deferral (`663bf56`) | mean near the median (`e8bb3c0`) | no deferral under 2 ms (`82facc4`) |
| --- | --- | --- | --- | --- | --- |
| 0.5 ms: p99 in ms, all within 1 s | 284 | 273 | 291 | 279 | 272 |
| 8 ms | 99.0 | 99.8 | 99.8 | 99.9 | 99.85 |
| 15 ms | 82.8 | 97.2 | 97.4 | 97.4 | 97.6 |
| 35 ms | 32.7 | 43.1 | 48.0 | 48.3 | 47.6 |
| 0.5 ms, `far` | 97.6 | 97.7 | 97.2 | 97.1 | 97.4 |
| 0.5 ms, one leader of two dead | 95.3 | 93.7 | 97.4 | 97.8 | 98.1 |
| 0.5 ms, one leader of six dead | 97.9 | 98.5 | 99.2 | 99.2 | 99.1 |
| 8 ms, one leader of six dead | 87.6 | 93.4 | 94.3 | 94.6 | 94.4 |

- At 8 ms the p99 fell from 1,057 to 701 ms. At 35 ms an attempt takes about 250 ms, and the target is out of reach.
- With a dead node a hold is 40 or 80 ms, depending on the attempt's other shards. The first estimate took each short hold
  for the end of a stall. The dead node's own shards hold every mark for 80 ms, until they are repaired.
- `experiments/hot-counter/SlotModel.java` searched 15 parameters of the schedule. Only a margin that grows with the in-site
  delay mattered: 99.3 to 99.6% at 8 ms, with a quorum of 55 ms. Overlapping slots lose (96.7%). Rejecting a writer instead
  of deferring it changes under half a point.
- Not built: a deferral longer by one or two in-site delays. In that model it takes an item on a healthy shard from 98.3 to
  99.2 or 99.5% while one node of six is dead, and gains at most 0.5 points in a healthy cluster.

### On a cluster, and a regression

Three two-loop nodes shared three cores of a busy machine, with the patched generator above. Two clusters alternated, for
20 s each after a first run. Every audit passed. No cluster ran with an in-site delay or a dead node.

| | before | `e8bb3c0` | `82facc4` |
| --- | --- | --- | --- |
| `standard`: hot p99 (ms) | 307, 314, 302 | not run | 295, 287, 293 |
| `far`: within 1 s (%) | 98.6, 95.5, 96.8, and 97.4, 98.7, 98.1 | 90.9, 93.0, 95.1 | 90.8, 94.6, 90.2 |

The first guess for the loss on `far` was the deferral, which there saved 0.2 ms of the hold. Limiting it to round trips of
2 ms or more did not help. The cause was that a purchase has two hot items, the counter and the status. Only the first
recorded holds, the second was planned from the last 16 ordinary ones, and the hint is the later of the two slots. Now the
first item's holds plan both, and `HotItemLoad` has two hot items. One seed; this last change has not run on a cluster:

| | before | `82facc4` | one estimate for both |
| --- | --- | --- | --- |
| 8 ms | 98.6 | 99.5 | 99.8 |
| 15 ms | 81.5 | 95.5 | 97.4 |
| `far` | 97.8 | 92.3 | 97.5 |
| one leader of two dead | 96.5 | 95.0 | 97.8 |
