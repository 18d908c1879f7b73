# A flat commit path

## Problem

At 24c897ca the coordinator, the participant, the codec, Raft and the apply took about 33 of a purchase's 72 µs. The roofline for them
is 4 µs, from a prototype without timers, recovery, expressions, budgets or Raft. The aim was 14 µs.
**It was missed: profiles show a gain of about 1 µs.** The object-free rewrite was not built, because its first part gained nothing.

## Profile

24c897ca, three two-loop nodes on four cores of a busy host, 28 shards, a period of 5 ms, 25,000/s, one profile of 20 s. It sums to
115 µs, so its figures are about 1.6 times those of a quiet host. The commit path has 45 of them, and no method more than 2.0.

| kind of cost, over three sites | µs |
| --- | --- |
| Stalls in prefetching reads and hash lookups: row cache, marks, attempts, ledger, log | about 8 |
| Array copies | about 5 |
| Java streams on the path of a conflict, which 4% of the attempts take | 0.9 |
| Looking up disk epochs for appends and acknowledgements | 0.5 |
| The rest, in several hundred methods | about 30 |

## Changes

Ratios are from [`CompareBuilds`](experiments/CompareBuilds.java) with `-DshardCount=24 -DtransactionsPerStep=75 -DstepMillis=3`, as the leader's time
after a change over that before it. That benchmark has no conflicts, Raft or store, so those rows rest on single exploratory profiles at different rates.

| change | commit | own result | kept |
| --- | --- | --- | --- |
| Loops in place of streams on the path of a conflict | 0341d9da | 0.9 to about 0.1 µs in the profile | Yes |
| Disk epochs in one array | 0341d9da | 0.5 to between 0.1 and 0.2 µs in the profile | Yes |
| Attempts and marks in rings, addressed by log index. A sweep removes keys by advancing a sequence number, and attempts need no hash table | a5327fc9, reverted in 700ac3de | 1.008, 1.021, 1.011. In one run of both builds at once, the changed packages took 9.2 µs against 8.9 | No |
| Varints without a loop, by `Long.compress` and `Long.expand` | not committed | 1.05; followers 1.07 | No |
| Batches of 512 messages instead of 96 | not committed | 1.03 | No |
| One lookup of an item's marks instead of four, without the check for two conflicting marks | not committed | 0.99 | No |

Three changes were for the reader: one `WriteSetEvaluator` for votes and plain writes (182ed2f8), `Attempt.Commitment` and `Part.State` in
place of seven flags (9d67497e), and constructor parameters in place of `LoopServices` (dff17bac). The last added about 640 lines, and the widest
constructor has 17 parameters.

## Wrong guesses

- **That addressing by log position saves misses.** It replaces a hash slot by two lines of the ring, and the object behind them is as cold as before.
- **That eviction from L2 between iterations is the main cost.** The benchmark's leader took 13.4 µs with 2 MB evicted before each iteration, and 13.9 without. An attempt is
  revisited after 40 and 300 ms, by when the loop itself has replaced the cache.
- **That a varint's loop is mispredicted.** Probably the lengths of a field repeat, and without the branch each field's offset depends on the previous load.

## Not built

Estimates from the profiles, for a quiet host:

| design | µs | objection |
| --- | --- | --- |
| No object for messages, attempts or votes | about 7 | Every rare path needs a flat form too |
| One message per shard and iteration in place of durable vote reports | 1 | A new safety rule, and no gain once a pair of loops shares one vote per iteration |
| Sweeps that read a few words per element instead of its object | 0.6 | The rule for dropping a vote would exist twice |
| Log arrays that never change, so that neither compaction nor retained entries copy | 0.7 | A stuck vote would keep a whole array |
| Prefetching for writes that resume from the admission queue | about 0.5 | Only near saturation. At dff17bac and 20,000/s per loop, partly throttled, they had 60% of the time in `handleSubmit`; a budget that grows with the period may avoid the queue instead |
