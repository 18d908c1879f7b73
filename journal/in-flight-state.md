# A leader's in-flight state

## Problem

At 388258d the commit protocol was still the largest [stage](cpu-per-transaction.md), and the leader's collector took another 2 to 3 µs.
The aim was 12 µs less per transaction. **It was missed: profiles show a gain of about 3.5 µs.**

Counted per attempt, at 25,000/s with 48 shards, including the workload's reads:

| log entry | count | bytes | message | count | bytes |
| --- | --- | --- | --- | --- | --- |
| `Begin` | 1.00 | 43 | `Call` | 1.11 | 770 |
| `Vote` | 2.21 | 769 | `Prepare` | 2.21 | 760 |
| `Decision` | 1.00 | 22 | `VoteReport` | 3.69 | 93 |
| `Resolve` | 2.17 | 22 | `Resolve` | 2.27 | 55 |
| `End`, `DropVotes` | 0.04 | 3 | `Notice`, `Reply` | 1.84 | 70 |
| | | | `Watch`, `Watched` | 0.20 | 4 |

So the entries after the votes are half of the count but 5% of the bytes, and the clean-up costs no message. The profile pointed elsewhere.
A transaction kept about 30 objects for 300 ms, which the collector copied. Four hash tables of references took over 3 µs, much of it
for removals whose slots were cold again.

## Changes

| step | commit | leader | followers |
| --- | --- | --- | --- |
| Each leader indexes its marks, votes and tokens in primitive arrays, which a sweep rebuilds. A vote's items stay in its log entry | 3ecd19c | 0.87 | 0.97 to 0.99 |
| A shard's objects and the contention filters are read once per iteration; decided attempts cancel their timers | 3af1337 | 0.85 to 0.87 | 0.94 to 0.96 |
| Prefetching reads every line of a vote; retained entries are read ahead; the [ledger](token-ledger.md#replacing-a-full-index) has huge pages | c2e5935 | 0.80 | 0.95 |
| Answered requests cancel their timers, and are read in blocks | e28106c | 0.81 | 0.91 |
| Notices are polled from an array of words; the commonest messages are matched first | a3dcec4, fb139a3 | 0.80 | 0.94 |

These are cumulative times relative to 388258d, from [`CompareBuilds`](experiments/CompareBuilds.java) with thread CPU time and
`-DshardCount=24 -DtransactionsPerStep=75 -DstepMillis=3 -DevictedBytes=2000000`. They exclude the collector. That benchmark has no conflicts and
polls few notices, so the second and last rows rest on single exploratory profiles of a cluster: 0.6 µs less in timers, filters and the batch on the leader,
and 0.2 µs less polling on a follower.

## Result

Commit 3e9bfb4 and the same commit with these changes reverted, in turn on 12 cores. Every audit passed.

    scripts/benchmark-one-machine.sh data --members 2000000 --rate 125000 --warmup-seconds 30 --seconds 18 --threads 10

| | without | with |
| --- | --- | --- |
| CPU µs, three sites | 74.0, 72.7, 64.4 | 61.2, 67.2, 67.1 |
| CPU µs, the leader | 40.2, 39.8, 34.9 | 32.0, 35.4, 35.0 |
| p99 ms | 222, 213, 187 | 170, 178, 176 |
| Hot purchases within 1 s | 99.68%, 99.65%, 99.87% | 99.93%, 99.94%, 99.94% |

The median CPU time fell by 5.6 µs, but the ranges overlap. Those of the last two rows do not.

Three eight-core guests also ran fb139a3 with and without the changes, twice each in turn: three nodes of two loops on five cores, 48 shards, 45,000/s.
Medians of the six runs, with ranges, in µs:

| | without | with |
| --- | --- | --- |
| Commit protocol, three sites | 16.5 (14.8–20.3) | 14.5 (13.5–20.9) |
| The leader's collector | 2.3 (1.9–2.9) | 0.8 (0.6–1.3) |
| Everything | 72.7 (68.6–97.3) | 71.0 (67.4–89.8) |

Only the collector's gain lies outside those ranges. One run of each build missed 99.9% within 1 s, both on the same guest. At 18,000/s the median
p50 at the three sites was 43.8, 43.6 and 63.6 ms without the changes, and 44.0, 43.8 and 63.8 with them.

## Failures and wrong guesses

- **Messages as objects within a loop** (5e44699, reverted in 9cde8e2) saved 6% of the leader, or 0.45 µs, with every participant on that loop.
  That bounds any cheaper codec, and gives nothing between machines.
- **Operations that stay in the received frame**, and batches of 256 messages, each saved 1% or less. The leader still allocates 12 KB per transaction.
- **The first index allowed two keys per bucket.** The walks along its chains cost 0.6 µs in serial cache misses, so it now allows one.
- **Prefetching missed a line of each vote.** The JVM puts a subclass's references before its primitive fields, and the code assumed the reverse.
- **A 4 KB filter does not stay in the cache.** Its 64 lines missed once per iteration, which cost 0.2 µs per transaction. Code is as cold: a
  response to a cancellation takes about 11 µs.
- **The parallel collector** took 7.1 µs on the leader at 388258d, against G1's 2.0, in one run each.

## Not built

The figures are what the profile attributes to each part.

| design | most that it could save | objection |
| --- | --- | --- |
| One entry for an iteration's decisions and resolutions | 0.4 µs | A resolution must precede the next vote on its item |
| Dropping votes and attempts by prefix | 0.4 µs | A new stored format |
| No notices under load | 2 µs | Adds about 40 ms for two thirds of the clients |
| Votes that carry a change instead of the item | about a quarter of the log's bytes | Every follower must read the old item, perhaps from disk |
