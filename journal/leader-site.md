# Where the leaders are

## Problem

Two percent of 150,000 transactions/s land on 300 merchant counters, which is 10 purchases/s on each. Marks are exclusive
and nobody waits, so a mark held for `h` caps a counter at `1/h` commits/s. The sites are 40, 60 and 80 ms apart. The usual
placement, with leaders spread evenly, puts WAN hops between coordinator and participant inside `h`.

## Options

An [event simulation](experiments/hot-counter/) of one counter, with assumed delays. Cells are the share of purchases
that commit within the client's second.

| design | mark held | retry at once | exponential jitter | assigned retry slots |
| --- | --- | --- | --- | --- |
| sequential commit, leaders spread | 200 ms | 40.8% | 40.4% | 49.0% |
| sequential commit, one leader site | 83 ms | 83.7% | 79.1% | 98.2% |
| parallel commit, one leader site | 42 ms | 99.85% | 98.3% | 100%, p99 378 ms |
| the same, with the reply from the client's site | 42 ms | 99.98% | 98.8% | 100%, p99 256 ms |

Parallel commit with spread leaders was not simulated. Real systems show the same cap: with a lock or a revision check
held over one 40 ms replication, [PostgreSQL commits 23.5/s on one counter and etcd 23.0/s](peers/).

Shared marks for condition checks and unconditional additions would remove the cap. They were rejected because the
promise is that of two overlapping transactions at most one commits.

## Decision

All leaders sit in one site, chosen by round trip, and move together when it fails. Coordinator and participants then
talk within the site, and a mark lasts one replication round trip. An item's leader gives each rejected writer a retry
slot, one hold time after the previous one.

## Wrong guess

Jitter looked like the cure for a retry storm. It is not: no policy rescues a 200 ms hold, and exponential backoff does
worse than retrying at once in every row, because it leaves the counter idle while the deadline passes. The simulation has
one hot item and no CPU limit, so it omits mutual aborts and the load that immediate retries add.

## Costs

- The leader site does over half the work, and every site needs the capacity to take over.
- The shards of one dead node lead from another site until they are repaired, which holds marks about 120 ms until all
  leaders have followed them. [dead-node.md](dead-node.md) compares the remedies.
- The margin is small. With retry slots, 99.5% commit in time at 20 purchases/s, and 99.0% when the delays double.
