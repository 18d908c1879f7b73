# A table's deletion is reversible for a day

**Problem.** No node can tell a delayed `DeleteTable` of a client whose clock is ahead from a new one ([L17](bugs/l17-stale-map-changes.md)). That request, like an operator's mistake, destroyed a table at once.

All alternatives below were rejected on paper.

## Hiding

A deletion logs `SetTableHidden` on every shard. The leader then rejects the table as if it were dropped, but pending votes still install their writes.
The entry has the version of the map that required it, so a delayed one cannot undo an undeletion.

| alternative | why not |
| --- | --- |
| Only `FenceMap` | `Prepare` has no map version, so a transaction could write the table after its deletion was confirmed |
| Copy the rows to a new table id | It takes time and space in proportion to the table |
| A counter for each table instead of the map version | A recovery of the map can set it back below the shards' |
| Reveal the rows before taking the name | If the name were taken meanwhile, a stale gateway would write the old table |

An undeleted table gets a new `TableId`, so that a delayed deletion or purge with the old one misses it.

Two answers relied on a drop being permanent. A deposed leader can reject a table that is undeleted, so a second rejection after a refresh of the map is now status 503 instead of a missing table.
A rejected write is not recorded, so an earlier transmission of it can apply after an undeletion, and it now gets status 500. The first version answered `Unknown` in the router.
That left requests on slow links without any outcome in 8 of 400 seeds. The router now reports a refusal, after which the gateway refreshes its map.

## Counting the day

| option | what shortens the day |
| --- | --- |
| A wall-clock deadline | One wrong clock, or two if two sites must agree |
| A deadline in cluster time | A jump of any machine's monotonic clock, which all nodes adopt |
| A countdown in the map (chosen) | Only a monotonic clock that runs fast all day |

The controller counts at most 5 s for each of its steps, and subtracts ten minutes at a time from the entries that it has seen unchanged for that long.
A new leader loses up to ten minutes of the count. The cost is one write of the map every ten minutes while any table is retained.

## Full disks

All deleted tables are purged together. Purging the oldest first would need each table's size on the full node, or a wait for a compaction after each, while writes are refused.

## Item expiry is not delayed

Starting expiry an hour after `UpdateTimeToLive` would bound a delayed request of that kind too. It was not built. The released documentation promises that the setting takes effect at once,
and a program that enables expiry and waits for a deletion would stop working.

## Tests

`UndeleteTest` covers resends, restarts, delayed requests and a full disk, and `RetentionTimerTest` clock jumps and two controllers. `TableCommandTest` runs the commands.
The simulator's `UndeleteWorkload` deletes and undeletes a table under transactions and faults.

On three real nodes that shared one file system, a table of 500 items of 300 KB was undeleted whole. After its second deletion, a file reduced the free space to 450 MiB.
Within 3 s all 16 deleted tables were purged, and within 6 s the free space was 873 MiB.
