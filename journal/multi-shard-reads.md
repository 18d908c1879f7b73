# Atomic reads across shards

## Problem

No read may see part of a transaction, readers may not block writers, and there is no clock. A hot counter is marked 42%
of the time and written every 100 ms.

## Options

1. **First pass over committed state, from the gateway** (the first design). A `Commit` entry stays uncommitted for a
   round trip, and the passes are another round trip apart, so each hot item must be quiet for 80 ms or more. By
   arithmetic that succeeds with about 0.3 per item, and 0.2% for five. Not built.
2. **First pass over the tail, from the leaders' site** (the second design; scans still use it). The passes are about a millisecond apart, and a failed
   round costs no round trip between sites. The second pass must reach the same leader in the same term, which the
   [model](protocol-models.md) shows to be necessary. The leader remembers the selections between the
   passes, so a write costs nothing while no such read runs. A round still needs a moment at which no item has a write
   mark: 0.58 per hot item by arithmetic.
3. **Ignore a mark whose vote is newer than the read.** Wrong: the client's site can report that transaction before the
   leader knows that it has committed, a later transaction can become visible in the first pass of another shard, and
   the read then lies both before and after it.
4. **Logical timestamps and short version chains.** Never fails without a failover, but a shard's clock advance must be
   logged, and every commit carries a timestamp. Not built.
5. **Return the marks, and ask their coordinators** (chosen), below.

## Reads that return marks

With option 2, 60% of the `TransactGetItems` of ten hot counters were cancelled after 600 ms, and a `BatchGetItem` returned
seven of the ten. All ten are free of marks 0.4% of the time.

The first idea was to keep versions and commit dependencies at the read's shards. It fails, because a dependency can pass
through a shard that the read does not cover, or through real time alone. A transaction that has marked a covered item can
still be waiting to prepare another, and there follow a write that the read has excluded. Only its coordinator knows.

So the rule gives each committed attempt one moment: when the last of its votes is disclosed. Before that, nobody can know its
outcome; at that moment it holds all its marks. A read picks the moment between its passes, and must know on which side of it
each attempt lies:

- An attempt whose coordinator held all the committed votes before the second pass lies before it. The read waits for the
  outcome and takes the pending value. The vote ids must be compared, since a failover can lose a tentative vote.
- An attempt with an undisclosed vote in the second pass lies after it.

Each write thus fails the rounds of two or three in-site round trips, instead of those of a whole hold. That still starves
a read of 100 hot items on a slow network. Holding back tentative reports until the second pass would cure it, but makes
writers wait for readers. Omitting them does not: the writer's reply then comes from the leader, up to 40 ms later for site
b. Only a read's fourth and later rounds do that. While no such read runs, a write pays two null checks and one flag.

Ten counters with 10 purchases/s each, on a local cluster at 5,000/s. The columns are single runs on different clusters:

| read | option 2: p50, p99 (ms); result | option 5 |
| --- | --- | --- |
| `TransactGetItems` of 4 | 138, 584; 2 of about 450 cancelled | 95, 149; none of 1,300 |
| `TransactGetItems` of 10 | 421, 707; about 60% cancelled | 95, 150; none of 1,300 |
| `BatchGetItem` of 10 | 330, 393; 7.0 items | 95, 150; 10.0 items |

`HotReadTest` reads 100 such items in the simulator. [`ReadModel`](protocol-models.md) checks the rule.
Random seeds of the simulator catch five of its seven mutations. They missed the two about the coordinator's votes in 1,000
seeds, so tests cover those.

Plain writes have no vote to leave undisclosed. An item with hundreds of them per second can still fail every round.

## Scan

A page per shard would make the scan of an empty table 1,024 round trips. The first version skipped empty shards with
separate reads. That page covered the skipped shards without validating them, so it could show one insert of a
transaction and miss the other. Reading the code and the simulator (seeds 3, 22 and 74) found it at the same time.

Validating every shard would starve the scan of a busy table, because a full shard always changes between the passes.
The way out is that the shard which is collected last and alone fixes the page's moment, so later writes to it do not
matter. Only the empty rest of the previous shard must stay unchanged.
