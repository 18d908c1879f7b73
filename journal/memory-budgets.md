# Memory budgets

## Problem

Limits counted requests, not bytes. On 7f39cdd, with three nodes of 2,048 MiB and three loops, 200 items of 400,000 bytes, and
6 s per load:

| load | result |
| --- | --- |
| 3 unsigned HTTP/2 connections, each with 8,191 unread 404 responses to an indexed 4 KB path | one node ended |
| 4 connections with 8,191 unfinished requests, each with 16 KB of indexed headers | one node ended |
| 2,000 HTTP/1.1 connections with 5,000 headers and no end of the head | one node ended |
| 40 concurrent `BatchGetItem` of 100 keys | two nodes ended |
| 1,000 concurrent `UpdateItem` | two nodes ended |
| a transaction of 100 updates, 40 MB | committed |

The causes, from the code:

- Headers, streams and connections were not charged, and the body limit was 64 MB per loop whatever the heap.
- The limit on uncommitted entries is per shard: 8 MB times 1,024.
- An idle Raft log kept the capacity of its largest entry, which is 400 MB for 1,024 shards, on followers too.
- The size of a read, or of an update's result, is unknown at the gateway, and nothing checked it later.
- Loaded rows, frames between loops and a follower's unsynced entries had no byte limit.

## Decision

[docs/operators/memory.md](../docs/operators/memory.md) lists the budgets. The alternatives below were rejected on paper, not measured.

- **Budgets are node-wide.** Per-loop budgets must each admit one 16 MB body or 4 MB transaction, which eight loops on a 409 MB heap
  cannot afford. `ByteBudget` publishes in steps, so a purchase writes no shared cache line.
- **Stalled connections are closed, not only refused.** Otherwise one unsigned client holds the whole budget until the 20 s timeout.
- **Large items are measured before the vote.** Summing sizes in the votes would log 40 MB before the refusal, and the coordinator
  would have to abort after unanimous yes votes. An equal share of 4 MB per action would refuse one large item among 25 small ones.
  SizeReport costs large items an in-site round trip, and a purchase one byte per Prepare.

## Wrong guesses

- **Measuring an item by reading it.** No node ended, but a refused request still copied its items, and the loops did little else.
  With 2,000 concurrent `GetItem`, 1,000 `Query` and 100 `Scan` together, 137 succeeded in 5 s. `LargeItemSizes` remembers the lengths. With
  160 batch reads and 60 transactions on one partition of a 1,024 MiB node, 3 reads succeeded in 6 s before it and 61 in 5 s after it.
- **Classifying each vote by its own size.** Transactions of 100 items of 7,500 bytes then filled the budget of small writes, and no
  small transaction committed in 6 s. The threshold now depends on the number of actions.
- **Answering a throttled attempt with Refused.** The simulator found that the aborted attempt has bound the token to its
  payload, which Refused denies. The answer is InProgress.

## Result

Exploratory: one run each, on cores shared with other work.

The cluster and the loads are those above, with 20 closed-loop clients of two-item transactions beside them. No node ended.

| load | large requests in 6 s | small transactions in 6 s | their p50, p99 in ms |
| --- | --- | --- | --- |
| none | | 1,887 | 59, 84 |
| unread 404 responses | | 1,549 | 72, 279 |
| unfinished HTTP/2 requests | | 1,594 | 68, 240 |
| unfinished HTTP/1.1 heads | | 987 | 62, 1,863 |
| `BatchGetItem` | 358 answered, 15 throttled | 986 | 115, 256 |
| `UpdateItem` | 696 applied, 16,304 throttled | 1,307 | 82, 407 |
| 40 MB transaction, alone | 16 cancelled | | |

No node ended under these variations either: 1,024 MiB; one, two or eight loops; all items in one partition; items of control
characters, whose JSON is six times as large; unread `ALL_NEW` responses; compressed bodies of 16 MB; ping floods; ten loads at once.

Memory is bounded, but CPU is not shared fairly. Floods of pings or of tiny headers stop the other requests of a loop for seconds, and
with items of control characters every batch read timed out.
On a heavily shared machine, with 1,024 MiB and 1,000 large items, 160 concurrent batch readers got no answer either.

## Cost to a purchase

Not settled. Both comparisons of 9ef5098 with af42b98 are exploratory, on a machine with other work.

| measurement | before | after |
| --- | --- | --- |
| goodput/s at 20,000/s offered, three one-loop nodes on six cores, in turn | 18,775; 19,945; 18,250 | 17,274; 17,858; 15,121 |
| µs per transaction in those runs | 169; 149; 165 | 167; 179; 223 |
| `CommitCpuBenchmark` in µs, both at once, unpinned | 24.5; 16.4; 13.3 | 35.5; 22.0; 23.8 |
| the same, both pinned to one core, on four cores | 73.7; 67.0; 74.1; 77.8 | 79.6; 72.9; 72.2; 77.9 |

Most pairs are slower afterwards, so a regression is possible. It needs a measurement on an idle machine.
