# H16: a backup hung or failed

**Found by.** A model tester of the operator's tools: `operator/backup_hangs_on_partial_response`,
`operator/backup_workers_new_table` and `operator/snapshot_concurrent_creates_deadlock`.

**Symptom.** A backup waited forever for a lost node, a new table failed the merge, and two snapshots refused each other.

**Cause.** The HTTP timeout ended at the headers; the workers' table lists had to be equal; two creators each opened a part of the
shards.

**Fix.** The deadline covers the body. The tables are those of the workers that started before the snapshot. One shard opens
first, and a snapshot that a later epoch has overtaken releases itself. Workers also renew at the pace of the creator's lease, not
their own.

**Test.** `NodeResponseTest.timesOutInTheMiddleOfABody`, `BackupValidityTest.omitsATableThatWasCreatedBetweenTwoWorkers` and
`SnapshotTest.createsOneOfTwoSimultaneousSnapshots`.

**Cost.** One more round to create a snapshot.
