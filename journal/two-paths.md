# Two paths: long periods, and priority iterations for hot votes

## Problem

One period served the 98% of purchases that can wait and the 2% on hot items. At 3 ms, a hold lasted 10 to 24 ms longer than the replication round trip, and longer periods
made hot purchases late. The period also followed the cores' utilization, so any saving of CPU would have returned a node to 200 µs and spent itself on wake-ups.

Commit af6b46f4, which is not on the main line, had switches and counters for the figures below. Each cell is one phase of 6 or 7 s inside a running cluster, or one simulated seed.
**None has three alternating runs.** Every audit passed.

## Where a hold's time went

One two-loop node per site on four shared cores, 20,000/s, a round trip of 40 ms. Means in ms:

| periods of leader, follower | priority | hold | of it, waiting for the coordinator | p50 |
| --- | --- | --- | --- | --- |
| 3, 3 | With a backlog, as before | 49.5 | 1.1 | 71 |
| 6, 12 | The same | 60.5 | 1.3 | 79 |
| 6, 12 | From two slots on, and frames are read on arrival | 54.1 | 1.3 | 77 |
| 6, 12 | **Every hot vote, and frames are read on arrival** | 43.1 | 1.2 | 70 |

So nearly all of the excess was the wait of the append, the sync and the acknowledgement for a period. The [old priority path](priority-path.md) could not wake a thread for a socket.

## Design

| choice | reason |
| --- | --- |
| A hot `Prepare` is evaluated at the end of a regular iteration | Hot votes then share the leader's regular frame. The follower wakes twice and the leader once per period, however many hot votes there are |
| A priority iteration flushes only hot shards and their frames | It would otherwise shrink every batch |
| Client sockets have their own epoll set | A paced loop can block on its peers alone. An unpaced one nests that set in the peers'. A separate connection for priority frames was not built: an append needs the earlier entries of its shard |
| The participant defers the `Prepare` itself | The [`Deferral` message](retry-slots.md#preparing-the-hot-item-last) added two periods of jitter. That message, the coordinator's timer and the rule for urgent writers are gone |
| A retry's deferral ends at its slot | Its path now has over 20 ms of jitter. It still reserves nothing, and no deferral waits for a mark |
| The period follows the rate of applied entries | That rate is the same for every role, and does not depend on the period |
| The third site has the second's period | Its clients have the least latency to spare, and it gets no priority frames |

## CPU

An otherwise idle 32-core guest, with the two headline commands. CPU excludes the compiler and checkpoints. The first row of each layout has the old priority rule. Rows of one run are comparable.

| layout, run | periods | CPU µs | on time: all, hot | p50, p99 ms | hold |
| --- | --- | --- | --- | --- | --- |
| Four nodes per site, 1 | 3, 3 | 134 | 99.94, 97.1 | 88, 273 | 55.2 |
| | 6, 12, old rule | 108 | 99.90, 94.8 | 125, 501 | 58.7 |
| | 6, 12 | 105 | 99.99, 99.6 | 110, 285 | 46.7 |
| 2 | 8, 8 | 100 | 99.99, 99.7 | 102, 267 | 47.5 |
| | **8, 12** | 90 | 99.99, 99.7 | 113, 293 | 46.9 |
| | 8, 12, priority from two slots on | 88 | 99.99, 99.3 | 116, 303 | 52.8 |
| | 8, 16 | 89 | 99.99, 99.4 | 124, 323 | 48.3 |
| | 12, 16 | 91 | 99.93, 96.3 | 140, 411 | 54.5 |
| One node per site, 1 | 3, 3 | 72 | 94.3, 84.9 | 115, over 1,000 | 64.2 |
| | 6, 12 | 66 | 99.93, 96.7 | 110, 319 | 53.7 |
| 3 | **8, 12** | 64 | 99.99, 99.4 | 101, 285 | 51.4 |

The old cycle was 4 ms and not 3, and cost 115 to 129 µs in [other runs](checks-of-0.4.0.md), compiler and checkpoints included. Priority for every hot vote costs about 2 µs.
The p99 limits the period: over 1% of the purchases need two attempts.

## Tails without a fault

Eight of the 13 phases with one node per site missed 99.9%, at any period. The leader's six loops were 80% busy. In four of the eight, the log thread used 30 to 70% of its usual CPU, holds
lasted 70 to 144 ms, and the third site completed quorums. That fits slow syncs on the disk that all nodes share; sync times were not recorded. In the worst two, the other threads, mostly the collector, took 1.5 to 2 times their usual time.
f33c1e6 was not traced, so this does not show why it was affected less.

## With the leader site lost

An item is then over 83% busy. `HotItemLoad` with simulated periods of 6 and 12 ms and one node per site; seeds differ by about 0.6 points.

| change | hot purchases on time |
| --- | --- |
| No priority | 75.0 |
| Priority, and a mean wait of 1 ms for the coordinator | 94.3 |
| A longer deferral, for a mean wait of 0.2 ms, and no margin for the deferral | 97.4 |
| without waking for slots | 94.5 |
| waking for every deferral, or from four slots on | 97.4, 97.1 |
| **Late writers yield for 16 holds instead of 8** | 97.8 |
| No periods, for comparison | 98.2 |

A retry that is slightly early leaves the item idle for a whole hold, so the variance of holds matters more than their mean. With four nodes per site, periods of 4 and 8 ms gave 97.1 instead of 96.1, and on real processes
5 and 8 ms gave 89% instead of 83%. So the periods are halved while over 15 to 30% of the hot votes have a backlog.

### On real processes

**The target of 97% is missed at high rates.**

| run | on time: all | hot |
| --- | --- | --- |
| af6b46f4, four nodes per site, 100,000/s, periods of 5 and 8 ms. The hold was 84.9 ms | 99.78 | 89.0 |
| af6b46f4, one node per site, 140,000/s. The new leader was saturated | 82 to 88 | 48 to 59 |
| `scripts/benchmark-events`, 12,000/s on an overloaded host: 24c897ca | 98.8 | 69.6 |
| The same, at the same time, with this design but without the two changes below | 96.5 | 67.7 |
| One loop per site on four reserved cores, 10,000/s; 18 to 30 s and 33 to 45 s after the loss | 99.89, 99.90 | 94.6, 95.2 |
| The same, at the same time, **with log arrays of constant size** | 99.92, 99.95 | 95.7, 97.4 |

In both runs on the overloaded host, collector pauses took 4 to 6% of each survivor's time, and every pause lengthens a hold. Each spill trimmed a log's array, which then grew again in five steps.
While a peer is suspected, a log now spills at half of its share of memory. In the last two rows, the threads outside the data path fell from 12.8 and 11.7 µs to 7.5 and 6.2.

The admission budget allowed fewer writes per iteration than a period of 8 ms brings at 23,000/s per loop, so a third of a leader's iterations were extra ones. It now grows by the period while nothing is queued. That gain is not measured.

## A slow leader disk

The second follower gets priority frames while it completes quorums; `PriorityPathTest` checks that a hot vote then commits within 65 ms. Two runs with syncs 300 ms slower, at 20,000/s on a busy host,
had 98.0 and 93.6% on time. They had only 95.9 and 85.0% before the fault, so they do not test the target. In a trace of the second, writes waited for the leader's CPU and never for a checkpoint.

At 3,000/s without a fault, the medians were 43.9, 44.2 and 64.3 ms.

## What failed

| idea | result |
| --- | --- |
| Defer a new writer until just after a slot that is due within 30, 40 or 80 ms | 0 to 1 point, and it comes close to a reservation |
| Count the deferral in a writer's age, to avoid outcome queries | No change |
| Adjust the deferral by the mean wait | On real processes it stayed at its limit of 50 ms, presumably through pauses. It now follows a quantile |
