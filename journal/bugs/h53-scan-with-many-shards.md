# H53: a Scan of a small table times out with 65,534 shards

**Found by** a review ([lead 15](../leads-storage-and-scale.md)).

**Symptom.** On three nodes with one loop and one core each, 10 of 10 pages got 503.

**Cause.** A page read shards until it had enough rows, so for a small table all of them.

**Fix.** A page covers at most 4,096 shards (`SparseScanTest`, seen failing without it).

**Slow loops.** In three such runs with that fix, 5 of 110, 10 of 14 and 10 of 10 pages still timed out; tests shared the cores during the last. In that one,
the loop that led all 65,535 groups stalled for 140 to 360 ms again and again, and a page needs about eight rounds in sequence.

**Second fix.** From cluster version 5, a page takes no further shards after a third of its time, and ends with an end key if it has no row. With 1,024 simulated shards and iterations of up to 200 ms,
25 of 25 pages were answered, in 1.2 to 2.0 s. `SparseScanTest.scansASmallTableWhileLoopIterationsTakeUpTo200Millis` was an expected failure, and `returnsEachItemOnceInPagesThatEndForALackOfTime` checks a whole scan.
The run on real processes with 65,534 shards was not repeated.

**A growing partition.** A model tester of that fix found that such pages, and those that end after 4,096 shards, ended at the newest row of a partition that a client appends to, and so never left it (`slow_scan_follows_partition`).
A page whose rows stay in the partition in which it starts now ends beyond it. Both cases of `leavesAGrowingPartitionInAPageThatEndsEarly` failed before. The script passes, with 4 of its 15 pages refused at their timeout.

**Third fix.** The shortest page takes over twice as many messages in sequence as a `GetItem`, but had the same 2 s. Its gateway now waits 2.5 s longer, without resends, while the page's leader is unchanged.
A slow leader also keeps a first pass for up to 5 s, since its expiry counted as a write. The cells are the failed pages of 90, with 64 simulated shards; a `GetItem` took up to 1.1, 1.6 and 2.05 s.

| build | iterations of up to 200 ms | 300 ms | 400 ms |
| --- | --- | --- | --- |
| Before | 2 | 31 | 79 |
| **Failed attempt:** four shards in the first round | 5 | 29 | 69 |
| **Failed attempt:** the same, without the separate read of the first shard | 5 | 37 | 57 |
| The longer wait | 0 | 0 | 1 |
| With the longer first pass | 0 | 0 | 0 |

`scansASmallTableWhileLoopIterationsTakeUpTo400Millis` was an expected failure, and `refusesNoneOfManyPagesWhileLoopIterationsTakeUpTo400Millis` fails without the longer first pass.

**Failed attempt.** Windows that grow with the table's sparseness need five rounds. In the simulator, with 4,200 shards and iterations of up to 200 ms, 8 of 8 pages
still timed out, since a `GetItem` alone takes 0.5 s there. It was reverted. With the second fix and a last window of 31 shards, 5 of 25 pages timed out, and with 256 all did.

**Cost.** With over 4,096 shards, a scan of a small table takes up to 32 pages, some of them empty. On such slow loops a page covers about four shards, so a scan of tens of thousands of shards takes hours instead of failing.
A `Scan` whose leader is reachable but silent gets 503 after 4.5 s instead of 2.
