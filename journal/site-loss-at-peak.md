# Losing the leader site at peak load

## Problem

On [6, 3 and 3 four-core machines](forty-eight-cores.md) at 150,000/s, cutting off the first site stopped commits for 4 to 6 s. Goodput was then 25,000 to
34,000/s, or about 10,000/s per new leader, although each old leader had carried 25,000/s.

It reproduced on 4, 2 and 2 such machines at 100,000/s. The tools were each thread's CPU time, the collector's and the deoptimization log, and a profiler.
**Every figure is one run**, and every audit that ran to its end passed. The hosts withheld 0.1 to 0.35 core of a machine, depending on the minute, so only runs in one table compare.

## Causes

### A follower's row cache stopped following the working set

A full cache admitted only rows that were read, and a follower reads none. Each follower held twice a leader's data, so its cache filled during the bulk load,
and kept the first two thirds of the accounts and no merchant. With 4 million accounts this does not show, which is why no earlier failover run found it.

Now a full cache admits updates, which the key filter tells from inserts. A follower also loads one in seven of the rows that committed votes only check.
With 40 million accounts and pipelined merchant tables, 7 minutes apart:

| build | load before the cut | cache misses per commit | commits/s, 4 to 8 s after it | 8 to 16 s | 28 to 36 s |
| --- | --- | --- | --- | --- | --- |
| With the next two fixes | 20 s | 1.8 | 18,000 | 29,000 | 39,000 |
| With this one too | 150 s | 0.4 | 39,000 | 41,000 | 39,000 |

The gain is smaller than the misses suggest. In the second run the data had outgrown the page cache, and a miss cost 65 µs of CPU instead of 33. Its misses
were still falling: the cache holds about 13 of the node's 20 million accounts, and a busy account is written about every 70 s.

Not built: rescanning small tables into the cache, which would also cover rows that are only read outside transactions, but would pin unused tables.

### The log for the absent site filled the heap

Each shard's log grew by a quarter at a time, until all together reached 290 MB, and was then trimmed and grown again. The discarded arrays filled a 2.2 GB heap in 11 s.
Entries now [spill](catch-up.md) from 1 MiB per shard. In the first 25 s of an outage, on one new leader:

| build | log in memory | pauses | of which full collections |
| --- | --- | --- | --- |
| 388258d | 290 MB | 32, for 1.67 s | 1 |
| With the early spill | 30 to 55 MB | 13, for 0.57 s | 0 |

### The backlog delayed the elections

Gateways sent every waiting transaction to the successor, which redirected it to the third site after 200 ms. Each change of a shard's target sent
all of them again. With no commit, the survivors sent 37 to 52 MB/s each, on the connections that carried the votes, and 121 groups took 217 elections and 2.5 s.
A second timeout of a single request changed the target too, although the leader was answering others.

Now a shard's transactions wait at the gateway, except for one every 100 ms, until its new leader answers (`LeaderContacts`). A replica holds those for 300 ms. The
121 groups then took 121 elections, and 0.95 s in a first failover and 0.69 s in the second.

### Code that the warm-up did not reach

A closed admission window, a gateway's refusal and all of the pipelined mode first ran during the failover, and discarded the compiled loop and write path. The warm-up now has them, and
the deoptimization log no longer showed the first two. The gain was not measured alone. The HTTP layer and Netty's full-buffer paths are still compiled again, for about 3 s.

### The generator's own traffic

It sent a `CancelTransaction` for every arrival that it gave up. That is now limited, which is part of the next table's difference.

## Together

Consecutive runs with 4 million accounts and pipelined merchant tables, so without the first cause:

| build | longest gap of a token range | commits/s from 6 to 22 s after the cut |
| --- | --- | --- |
| 388258d | 3.8 s | 53,700 |
| **d263539** | **1.3 s** | **78,200** |
| 4a548ab: both surviving sites lead | 1.3 s | 75,500 |

**Leaders in both surviving sites lost,** and were reverted. The estimate had been a gain of 40%, since the third site had 1.2 idle cores per machine. But a node's loops used
as much CPU for half the leaders, and an attempt crosses the 80 ms link three times.

## Options without a gain

Six machines at 50,000/s, in turn. The time until commits resumed after a first and a second isolation of the site:

| admission window of an idle loop | release of the backlog | first | second |
| --- | --- | --- | --- |
| **256** | **At the first answer** | 1.3 s | 1.0 s |
| 256 | Two for each answer (cb992fb, reverted) | 1.2 s | 1.0 s |
| 1,024 | At the first answer | 1.3 s | 1.2 s |
| 1,024 | Four for each answer | 1.4 s | 1.0 s |

In the simulator, the second row finished only half of a single busy shard's backlog within 1 s of the fault.

## A layout that carries the peak without its first site

A new leader's profile is flat, so the second site needs as many machines as the first. 2, 2 and 1 machines ran a third of the peak on 9276ce2: 50,000/s, 20 million accounts, pipelined merchant
tables, and 15 s for each fault. The audit passed.

| fault | commits resumed | within 1 s from 3 s on: ordinary, hot | errors from the repair on |
| --- | --- | --- | --- |
| The site is cut off; a first failover | 1.8 s | 100%, 100% | 0 |
| A node is cut off | 1.1 s | 100%, 100% | 0 |
| A node is killed | 0.8 s | 100%, 99.98% | The load ended |

The 72 s that leaders once took to return did not reproduce. After cuts of 22 to 38 s they took 8 to 12 s, without a snapshot.
