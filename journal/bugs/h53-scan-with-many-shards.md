# H53: a Scan of a small table times out with 65,534 shards (partly fixed)

**Found by** a review ([lead 15](../leads-storage-and-scale.md)).

**Symptom.** On three nodes with one loop and one core each, 10 of 10 pages got 503.

**Cause.** A page read shards until it had enough rows, so for a small table all of them.

**Fix.** A page covers at most 4,096 shards (`SparseScanTest`, seen failing without it).

**Open.** In three such runs with the fix, 5 of 110, 10 of 14 and 10 of 10 pages still timed out; tests shared the cores during the last. In that one,
the loop that led all 65,535 groups stalled for 140 to 360 ms again and again, and a page needs about eight rounds in sequence.
`SparseScanTest.scansASmallTableWhileLoopIterationsTakeUpTo200Millis` is expected to fail.

**Failed attempt.** Windows that grow with the table's sparseness need five rounds. In the simulator, with 4,200 shards and iterations of up to 200 ms, 8 of 8 pages
still timed out, since a `GetItem` alone takes 0.5 s there. A page with fewer rounds covers one or two shards, so a scan would take thousands of requests. It was reverted.

**Cost.** With over 4,096 shards, a scan of a small table takes up to 32 pages, some of them empty.
