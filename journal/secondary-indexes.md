# Secondary indexes

## Problem

Applications kept further tables by hand to find items by another attribute, and the Java enhanced client failed at its first index. The promise that no read
shows part of a transaction must cover indexes, and a table without one must cost nothing more. This entry covers local indexes; [global indexes](global-indexes.md) have their own.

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

## Measurements

The figures and their command are in [docs/applications/indexes.md](../docs/applications/indexes.md#cost). Their spread between rounds exceeds the difference between an index query and a table query.
Purchases on tables without an index were not timed; their messages and log entries are unchanged, and they pass a few more null checks.

## Checks

- Simulator seeds give their tables three local indexes. Their pages enter the history as reads of items, and the audit derives each replica's entries from its items.
  630 seeds with indexes passed.
- `wold check` queries the same three indexes of its second table. A random schedule of 120 s passed, with 21,691 commits and 45,334 reads of all kinds.
- The Java enhanced client 2.59.7 created a table from an annotated bean, wrote it in a transaction, and paged through a query and a scan of its index.
