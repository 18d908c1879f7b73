# Secondary indexes

## Problem

Applications kept further tables by hand to find items by another attribute, and the Java enhanced client failed at its first index. The promise that no read
shows part of a transaction must cover indexes, and a table without one must cost nothing more. Local indexes are built. Global indexes are designed [below](#design-of-global-indexes).

## Decisions for local indexes

Only the chosen options were built. The others were rejected by argument.

| question | chosen | rejected |
| --- | --- | --- |
| Who derives entries? | The leader, in `WriteSetEvaluator`. They are further changes of the vote or plain write, with marks, so replication, recovery and both read passes apply unchanged | Each replica on apply: it needs the old item, and apply cannot wait for a disk read. Pending entries would have no marks |
| How does the leader know the indexes? | Each operation carries them, about 50 bytes for one index, behind a tag that other operations lack. No digest covers them | Its cluster map: that can lag behind the gateway's, so every table's first writes would need a version check. The program: tokens must match across a table's recreation |
| Where are the entries? | The index's number is in the high four bits of the table id. Hiding, dropping and routing see the table and the item's hash | Own table ids: each table transition would have to change several ids atomically. Between the items: every table scan would skip entries |
| How are items kept from conflicting? | The entry's key ends with the table's key, so only the holder of the item can mark it | |
| How are unprojected attributes fetched? | In the scan's own storage task (`JoiningCursor`), and from the items' marks (`RangeTail`) | A second read by the gateway: it can show a transaction's update without its insert. Whole items in each entry: every write would touch every index |

A fetching scan of several shards fails its second pass only for a write of an item that has an entry in the range. Failing for any item of those
partitions is simpler, but a scan of a sparse index would never end under load.

Not built: index units in the `ConsumedCapacity` of writes, which the ledger would have to record for each index, and `ItemCollectionMetrics`, which warns of a limit that Wold lacks.

## Measurements

The figures and their command are in [docs/applications/indexes.md](../docs/applications/indexes.md#cost). Their spread between rounds exceeds the difference between an index query and a table query.
Purchases on tables without an index were not timed; their messages and log entries are unchanged, and they pass a few more null checks.

## Checks

- Every fourth simulator seed gives its tables three indexes. Their pages enter the history as reads of items, and the audit derives each replica's entries from its items.
  630 seeds with indexes passed.
- `wold check` queries the same three indexes of its second table. A random schedule of 120 s passed, with 21,691 commits and 45,334 reads of all kinds.
- The Java enhanced client 2.59.7 created a table from an annotated bean, wrote it in a transaction, and paged through a query and a scan of its index.
- Parity Suite 4.1.0, tag `lsi` without `partiql`. Most of these tests share a table that also has global indexes, so only 35 run, of which 8 pass.
  With the global indexes removed from that table, 114 run and 48 pass:

  | failures | cause |
  | --- | --- |
  | 23 | They need a global index |
  | 16 | They expect the read units of DynamoDB's four partitions for a whole scan |
  | 16 | `ItemCollectionMetrics` |
  | 4 | They expect an error for a missing `ProvisionedThroughput` |
  | 3 | Write units of indexes or of a replay |
  | 2 | The length constraints reported for a name of emojis |
  | 1 | An update to an empty index key cancels a transaction instead of failing its validation |
  | 1 | `DeleteTable` described the indexes, which it no longer does |

## Design of global indexes

Nothing here is built or modelled. `IndexDefinition`, `IndexSchema`, `KeySpace` and `KeyCondition.createRange` already take several partition and sort keys;
`KeyCondition.addTerm` and `KeyDefinitions` still limit requests to two.

**Storage and reads.** A global index takes a table id of its own as its key space, so `DropTable` deletes it; hiding a table must also hide these ids. Entries are placed by the hash of their own partition keys.
`Query` and `Scan` need no change, and refuse fetches.

**Writes.** `Begin` fixes the participants before any item is read, so the gateway predicts the entries and the item's participant validates the prediction.

1. The gateway derives the entry operations from an assumed old item: absent for a put, and otherwise the item from an earlier round. An update that names no key or projected
   attribute needs none. The item's operation carries a digest of its entry operations. These are blind puts and deletes.
2. The item's participant derives the true changes with `IndexChanges`. If their digest differs, it votes no with a new reason, `STALE_ENTRIES`, and returns the old item.
3. If no other reason exists, the coordinator abandons the attempt without an outcome, and the gateway predicts again under the same token. The payload digest covers only the client's actions.
   After three rounds it reports a conflict. A gateway must not take such a vote for a cancellation, and such an attempt gets no last agent, since that forbids abandoning.

So a new event row takes one round trip and one further participant, and a change of an existing entry one more round inside the leaders' site. Two rules need the model first:

- An entry can still be marked after its item is released, because shards install at different times. The item's next writer must then ask for the outcome (`OutcomeQueries`) instead of reporting a conflict.
  In a pipelined table, a write with entry operations takes the exclusive path.
- A plain write with entry operations becomes an attempt that the item's shard coordinates, under its `WriteId`'s ledger key. Its retry then finds the record whether or not the table still has the index.

**Unique indexes.** The entry's key omits the table's key, and its put has the condition "absent, or of this item". A failure is reported for the action that derived it.
The gateway merges a delete and a put of one entry in one transaction, so two items can swap values. Only these entries can conflict between items.

**Backfill.** A table gets a schema version, which operations carry; its absence means 0. A logged `FenceSchema` makes a shard refuse older versions without an outcome, and is acknowledged once the shard's
older pending votes are resolved. Because of this fence, the states are:

| state | writers | ends when |
| --- | --- | --- |
| Delete-only | Delete old entries | Every shard is fenced |
| Write-only | Maintain entries | Every shard is fenced |
| Backfilling | Maintain entries | Every shard's cursor is at its end |
| Active | Maintain entries | A deletion is fenced; the id is then dropped |

Each leader scans its items as `ItemExpiry` does, and commits batches of entry puts, grouped by target shard, with checks that the items are unchanged. These checks mark items, so a purchase could be cancelled by one;
hot items go last, one at a time. The cursor and the count of skipped items are a row that the same transaction writes, so a new leader resumes there. At 60 µs per transaction, 200,000 items/s need batches of about 100. A duplicate stops the backfill of a unique index.
