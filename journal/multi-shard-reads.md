# Atomic reads across shards

## Problem

No read may see part of a transaction, readers may not block writers, and there is no clock. A hot counter is marked 42%
of the time and written every 100 ms.

## Options

1. **First pass over committed state, from the gateway** (the first design). A `Commit` entry stays uncommitted for a
   round trip, and the passes are another round trip apart, so each hot item must be quiet for 80 ms or more. By
   arithmetic that succeeds with about 0.3 per item, and 0.2% for five. Not built.
2. **First pass over the tail, from the leaders' site** (chosen). The passes are about a millisecond apart, and a failed
   round costs no round trip between sites. The second pass must reach the same leader in the same term, which the
   [model](experiments/protocol-model/README.md) shows to be necessary. The leader remembers the selections between the
   passes, so a write costs nothing while no such read runs. A round still needs a moment at which no item has a write
   mark: 0.58 per hot item by arithmetic.
3. **Ignore a mark whose vote is newer than the read.** Wrong: the client's site can report that transaction before the
   leader knows that it has committed, a later transaction can become visible in the first pass of another shard, and
   the read then lies both before and after it.
4. **Logical timestamps and short version chains.** Never fails without a failover, but a shard's clock advance must be
   logged, and every commit carries a timestamp. Not built; it is the next design if transactional reads of many hot
   items matter.

## Scan

A page per shard would make the scan of an empty table 1,024 round trips. The first version skipped empty shards with
separate reads. That page covered the skipped shards without validating them, so it could show one insert of a
transaction and miss the other. Reading the code and the simulator (seeds 3, 22 and 74) found it at the same time.

Validating every shard would starve the scan of a busy table, because a full shard always changes between the passes.
The way out is that the shard which is collected last and alone fixes the page's moment, so later writes to it do not
matter. Only the empty rest of the previous shard must stay unchanged.
