# The stream reader ran out of memory after an outage of some shards

**Found by** a model tester of the clients (`pending_vote_exhausts_reader`).

**Symptom.** Some shards stopped with pending votes, and the others took 3 million writes. `stream read` then ended with `OutOfMemoryError` at the same position on each start.

**Cause.** Such a vote commits before the outage and is installed after it, so the reader must read the whole outage before it delivers a later transaction. It limited the JSON of those records, but kept an entry of about 230 bytes for each.

**Fix.** Beyond 500,000 entries, a `RecordRange` stands for up to a page of consecutive records: a sequence number, a count, the lowest commit timestamp and a checksum.
Neither a delivery nor a position passes that timestamp before the range has been read again and its checksum has matched. Positions are unchanged.

**Failed attempt.** Reading one range at a time delivered only 8,000 records a second, so up to 32 are read at once.

**Test.** `PendingVoteBacklogTest.deliversABacklogWhoseEntriesExceedTheHeap` fails without the limit. Another test compares transactions and positions with and without ranges.

**Cost.** Such records are read twice. Memory still grows by about 200 bytes for each range. A range with a late vote is loaded whole, so votes in thousands of different ranges would exceed the limit; that was not tested.
