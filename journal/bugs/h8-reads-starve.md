# H8: reads starved when leaders were in two sites

- **Found by** the journal of the previous round, and shown on real processes by the model tester for stress (`stress/h8_transact_get_starves`): 22 of 22 `TransactGetItems` were cancelled.
- **Cause.** A plain write between the two passes fails a round, and the passes were 40 ms apart. Likewise, a page of a busy partition always met a new durable vote
  by the time that a distant coordinator had answered. The gateway then reported the timeout as a missing majority.
- **Fix.** From a read's fourth round, plain writes of its items wait for the second pass, and a conflict needs six rounds. A page that is 100 ms old makes
  new votes in its range wait for its evaluation. Both waits end at the next multiple of 200 ms in cluster time. A timeout has its own message.
- **Rejected.** Reading old versions would delay no writer, but needs an order of plain writes across shards.
- **Tests.** `ProgressTest.readsDistantShardsDuringPlainWrites`, `reportsReadTimeoutWhileAMajorityIsReachable` and
  `BusyRangeReadTest.readsNewestRowsWhileADistantCoordinatorAppends` fail without the fixes. The script has 39 of 39 reads.
- **Cost.** Readers can now delay writers of any item, by up to 200 ms. The script's closed-loop writers had 27 writes/s per item, against 43 in the report (on other cores).
