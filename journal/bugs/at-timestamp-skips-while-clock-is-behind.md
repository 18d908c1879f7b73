# AT_TIMESTAMP skipped records while a clock was behind

**Found by** a review of [the previous fix](slow-clock-hides-earlier-records.md). The simulator then showed the second cause.

**Symptom.** While a leader's clock was over 10 s behind, the iterator started after records with a later wall time.

**Cause.** The bisection assumed that wall times rise, and its bound came from the current clock. Also, after a split, the gateway started at the highest position that any source had skipped to, which passed the matches of the others.

**Fix.** Each replica maintains an upper bound of its records' wall times by position, and stores it from cluster version 5 on. The gateway starts at the first match of any source.
A running maximum in each row was rejected: one clock that was far ahead would make every later search a scan, even after its records had expired.
Records that a replica has loaded from a state before the finalization are scanned. The first fix still bisected them, which failed `WallTimeSearchTest.findsTheWallTimeOfUnindexedRecordsWhileAClockIsBehind`.

**Test.** `StreamClockTest.findsAWallTimeWhileAClockIsBehind` and `WallTimeSearchTest` failed before. The latter also fails without the stored index, and without the gateway's part.

**Cost.** Up to 32 entries of about 20 bytes for each stream and shard, in memory and in each checkpoint. Until the records from before the finalization have expired, each search reads them on the replica, like a reader from `TRIM_HORIZON`.
