# Global indexes

## Problem

An entry of a global index is on another shard than its item, and must commit with it. `Begin` fixes the participants before any item is read, so the entry's shard must be known before the old item is.
The targets: a purchase whose new row has one index takes one round trip between sites and at most 30% more CPU; tables without an index cost nothing more; a backfill copies 200,000 items/s on 12 cores
while 50,000 purchases/s stay 99.9% on time. [global-indexes.md](../docs/contributors/global-indexes.md) has the rules.

## Decisions

Only the chosen options were built. The others were rejected by argument.

| question | chosen | rejected |
| --- | --- | --- |
| Who predicts the entries? | The coordinator, which asks the items' leaders. The items' participants validate a digest | The gateway, from the old item of a refused attempt. That was the first design. Each update would cost an abandoned attempt, and a round trip for a gateway at another site |
| What does a writer do at the previous writer's mark on an entry? | It waits, if the entry is not unique | A conflict: consecutive writes of one item would be cancelled without a concurrent writer. Asking for the outcome: a further exchange, although the resolution is already under way |
| How do writers learn of a new index? | One fence in each shard's log, after which writes without the index are rejected | Delete-only and write-only states with a schema version. They need two rounds over all shards. An entry that a writer without the index leaves behind cannot exist here, because the item's own shard fences before the first entry |
| How does a backfill avoid outdated entries? | It reads at the resolved timestamp. The entry's leader refuses entries that are marked or have changed since | Transactions that check the items. Their marks would cancel purchases, and a hot item could starve a batch |
| Where is the cursor? | In a command of the item's shard, so a split's child inherits it | In the cluster map: one write of the metadata group for each page |
| What does a recovery with data loss do? | It gives every index a new id and backfills it | Marking indexes as failed: the operator would have to recreate each. Repairing in place: it needs a scan of the entries too |

## Measurements

[indexes.md](../docs/applications/indexes.md#cost) has the figures and their commands.

A first profile showed 10.7 µs of the leader's CPU for each purchase in prediction and validation: two digests, eleven lookups of members, and decoding an item to encode it again.
An entry is now derived in one pass, and a put of an absent item is validated by that absence (f86bb401). This change was not timed alone. `DescribeTable`, which clients poll during a backfill, no longer samples the size of an index that is not active.

Tables without an index: in three runs of `experiments/CompareBuilds.java`, 97829a24 took 2.9, 1.8 and 0.9% more than its parent for the leader's part of a commit, which is 0.1 to 0.5 µs. Followers were within 1.2%.

## Backfill under load

The target was missed: 99.89, 94.4 and 77.8% of 50,000 purchases/s were on time. Those runs recorded no cause. The runs below had three nodes of four loops on six cores of a contended host,
where the same load without a backfill varied from 93 to 117 µs per purchase. A profiler was attached in the first two. They are single runs, so they show kinds of failure and prove no gain.

| build | purchases/s | on time | items/s | observation |
| --- | --- | --- | --- | --- |
| Pages in `BackgroundQueue`, paused by an urgent checkpoint | 32,000 | 74.8% | 125,000 | Leaders moved to the second site. The backfill continued during the overload, because 2 MB/s for each loop is about 25,000 small rows/s |
| `BackfillPace` | 32,000 | 84.1% | 90,000 | The backfill was 5% of the leader's samples, and the compiler 10% |
| `BackfillPace`, the cluster's first index | 25,000 | 91.2% | 59,000 | Nearly all failures were in the first 4 s, while the backfill was slowest |
| The same cluster's second index | 25,000 | 98.7% | 77,000 | No failure in the first 14 s |
| `BackfillPace`, and an index in the warm-up | 25,000 | 92.8 and 99.1% | 59,000 and 66,000 | The host was overloaded. Not kept, because its effect on failovers and on other tables was not measured |

The first guess was that entries bypassed the pacing of checkpoints. They did, and are now refused during a checkpoint's backlog, but no overloaded node logged one.
`BackfillPace` lowers the minimum rate to 4,096 rows/s for each loop and starts slowly, which cut an idle backfill of 2.1 million items from 315,000 to 184,000 items/s.
The difference between the first and the second index suggests that the JVM discards the compiled commit path. The warm-up is the next thing to measure, on a quiet machine.

With 0.5.0 and one two-core node per site, a first index left 99.996% on time at 17,500 purchases/s, and 94.5% at 25,000/s, in one run each. In the second, the leader's compilers took a whole core from the moment of the change, and it committed a third
of the rate for 2 s. The refusals ended after 15 s, and the backfill's next 35 s caused none. `BackfillUnderLoadTest` models the compilation as an expected failure.

## Failures that the simulator found

| seed | cause |
| --- | --- |
| 4110 | The loads of a transaction's other items exhausted the budget of its lookup at every retry |
| 7466 | The internal reason `STALE_ENTRIES` reached a client |
| 350, 13634 | Under small limits, a follower needed longer for the backfill's log than the simulation waited. It now waits on while the lag falls by a quarter |

## Checks

- `GlobalIndexModel` has twelve rules, and finds a violation without each. It lacks the waits for marks, merged unique entries, splits and recovery. The simulator covers these; the rebuild after a recovery has not run on real processes.
- About 10,000 seeds with global indexes ran, two thirds of them with splits. The last 4,000 passed. Each of 17 mutations is detected.
- `wold check --seconds 100` with a random schedule passed: 11,120 commits, 4,262 index reads and 10 backfills.
- A table was backfilled and split during a continuous backup, and restored to a time. The restored index matched its items.
- The Java enhanced client 2.59.7 and ElectroDB 3.9.3 created, wrote and queried indexes unchanged.
- [conformance.md](../docs/applications/conformance.md) lists the index tests of Parity Suite that fail.
