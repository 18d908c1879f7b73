# Record, then prepare

## Problem

A hot item's mark lasted a round trip between sites. At 150,000 purchases/s that made 88% of the late ones outside a failover, and 55% of the hot ones were on time without the leader site.
[Retry slots](retry-slots.md), [deferrals](retry-jitter.md), `ConditionalCommit` and the [priority path](priority-path.md) had trimmed the mark to that round trip, and could go no further.

The round trip made the vote durable. But if the *operations* are durable and their evaluation is deterministic, the vote needs no replication of its own.
So a hot participant logs them without a mark, and evaluates them once they have committed. [protocol.md](../docs/contributors/protocol.md#hot-items) has the rules, and [protocol-models.md](protocol-models.md) their models.
The price is a second round trip for each hot transaction, during which it holds its other items.

## Method

`HotItemLoad` in the simulator: four nodes per site, loops that run every 5 ms unless stated, and 240 hot transactions/s in all (1,000 in the overload rows), each on a pair of hot items and one other. Times are virtual, and CPU is free.
The first argument is the seed, and the second the measured seconds:

    java wold.simulation.HotItemLoad 1 20 standard,10,same,5 lost,10,separate,5 ...

## Result

The range of seeds 1 to 3, at 10/s on each pair unless stated:

| case | one shard: % within 1 s | p99 (ms) | two shards: % within 1 s | p99 (ms) |
| --- | --- | --- | --- | --- |
| No fault | 100 | 288 to 299 | 100 | 373 to 398 |
| Without the leader site | 100 | 420 to 426 | 99.87 to 100 | 549 to 659 |
| `far` | 100 | 495 to 507 | 99.89 to 99.91 | 673 to 686 |
| Without the leader site, 10 ms periods | | | 93.0 to 96.3 | 1,546 to 2,180 |
| Without the leader site, 20 ms periods | 99.87 to 99.97 | 710 to 748 | 32 to 43 | over 5,000 |
| One dead leader, replaced in the second site | | | 85.5 to 85.9 | over 5,000 |
| 40/s | 99.5 to 99.9 | 697 to 846 | 65 to 67 | over 5,000 |
| 1,000/s | 67 to 100 commits/s; 50 at 20 ms periods | | 59 to 65 commits/s | |

## Where the window is

Two writers that arrive within 10 ms must not both commit. Commit 7f032b39 applied that at the append, and was reverted. Seed 1, % within 1 s and p99:

| case | at the first `Prepare` | at the append |
| --- | --- | --- |
| One shard, no fault | 100, 295 | 100, 396 |
| One shard, without the leader site | 100, 421 | 100, 523 |
| The same at 20 ms periods | 99.95, 722 | 99.07, 981 |
| One shard, `far` | 100, 504 | 99.97, 627 |
| One shard, 40/s | 99.43, 870 | 97.65, 1,239 |
| Two shards, without the leader site | 99.79, 711 | 99.49, 833 |
| Two shards, `far` | 99.30, 921 | 99.55, 865 |
| Two shards, 40/s | 49 | 60 |

Both reject about 11% of the attempts. A loser at the first `Prepare` returns a round trip earlier, and releases its other items at once. That place also matches the promise, which is about the moment that a writer reaches the leader.
It has one cost: a delayed copy of a `Prepare` can open a window, so the window of an attempt that may have finished proves no conflict.

## Peers

With hot items on two shards, each holds a mark until the other's vote arrives. Seed 1, % within 1 s, and attempts per transaction:

| variant | without the leader site | `far` | 10 ms periods, without the leader site | 40/s |
| --- | --- | --- | --- | --- |
| A first `Prepare` that meets such a mark is rejected | 99.79, 1.29 | 99.30, 1.34 | 87.0, 2.27 | 49, 2.56 |
| **It passes** | 99.81, 1.19 | 99.93, 1.18 | 90.2, 1.92 | 70, 2.25 |
| It passes, and the window grows by the mean duration of the marks | 99.93, 1.20 | 100, 1.19 | 96.5, 1.56 | 72, 2.17 |
| The same, by twice that | 99.97, 1.25 | 99.97, 1.29 | 97.4, 1.68 | 53, 2.42 |

The longer windows were uncommitted trials. They gain only at long periods, and need an estimate for each item, so they were left out.

The design on paper had the first peer assign the order key and forward the record, and delayed every evaluation by a measured percentile of the commit latency. Here the coordinator assigns the key, which saves a hop and
gives every resend the same key. There is no delay: the window at the first `Prepare` makes most losses cheap.

**What stands in the way:** a rejection takes the item's whole pipeline with it, because no evaluation may depend on an entry that a failover can lose. Once a mark outlasts the spacing of the records, as with long periods or peers in different sites, rejections feed each other.
Only waiting for the mark would remove that, and the default mode promises not to wait.

## Above the limit

Three real nodes and the generator shared four cores of a busy machine, at 3,000 purchases/s for 25 s. Each row is one audited run, so only the counts are reliable.

| `./wold bench` with | the busy merchant's commits/s | its attempts per commit | other purchases within 1 s |
| --- | --- | --- | --- |
| `--busy-merchant-rate 1000` | 93.5 | 2.4 | 100% |
| The same, and `--client stock` | 59.0 | 11.0 | 88% |

The hints protect the other purchases only from clients that follow them. A conflict still costs a `Begin`, the votes and a `Decision`, because the cancellation must be replayed, so stock clients' retries can use up a small cluster.

## On real processes

`experiments/hot-purchases/run.sh` ran 0.5.0 and commit 4dfaaae1 in turn, three times each, on an otherwise idle 32-core machine. Each case had three one-loop nodes and a generator on five cores, at 5,000/s with ten hot merchants.
A figure covers 20 s, or 45 s with a busy merchant. Those without the leader site start 5 s after its loss. All 36 audits passed. The cells are the percent within 1 s, with the range of the three runs.

| purchases | 0.5.0 | records | target |
| --- | --- | --- | --- |
| Hot, no fault | 100 | 100 | 99.9 |
| Hot, without the leader site | 96.5 to 98.5 | 100 | 98 |
| Hot, `far` | 96.7 to 97.9 | 100 | 99 |
| Hot, `far` without the leader site | 40.1 to 40.5 | 95.6 to 99.9 | |
| Hot, `single-table` | 100 | 100 | 99 |
| Hot, `single-table` without the leader site | 89.1 to 93.7 | 99.0 to 100 | 95 |
| One merchant at 40/s | 24.7 to 28.4 | 100 | 95 |
| All others, beside one merchant at 1,000/s | 99.99 | 100 | 99.9 |
| The same with stock clients | 93.2 to 95.0 | **96.8 to 97.4** | 99.9 |
| Commits/s of that merchant; with stock clients | 23; 21 | 90; 71 to 84 | 50 |

Stock clients miss the target. They ignore the hints, so the busy merchant's commits took 11 to 13 attempts each, and its other purchases are retried for 5 s. The run does not show whether the leader or the generator was saturated first.

Without a fault, the median of all purchases rose from 46 ms to about 70 ms. Only 2% of them have a record, so another change between the two commits probably caused that; it was not isolated. Beside the merchant at 40/s, the hot purchases' median rose from 65 to 180 ms.

The load is far below the main job's, at which 0.5.0 had 55% without the leader site.

## What went wrong

- Peers deadlocked on memory. One's record held the budget of final votes until the other's vote, whose `Prepare` waited for that budget (seeds 5264 and 5359 of the first version). Such an attempt is now abandoned.
- The paper treated a table's drop like any fence. But applying it discards the rows that a new leader needs to repeat an evaluation, so it now follows the results of the present records.
- A declined purchase would have got a conflict for its hot item whenever that had a record, and its client would have retried. The vote of a released attempt now ignores records, and so must mark nothing.

## Also removed

The planner of retry slots had a hold estimate, a deferral controller and deadlines. One timestamp for each item replaces it: retries are 20 ms apart.
