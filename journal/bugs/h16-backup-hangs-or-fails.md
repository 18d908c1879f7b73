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

**Regression.** The model tester of this fix showed that the deadline failed a backup over a healthy link of 8 Mbit/s
(`check-backup/backup_fails_on_slow_link`), because 32 pages shared it and timed out together. The timeout now restarts with each received
part of the body. `NodeResponseTest.receivesASlowBodyThatTakesLongerThanTheTimeout` failed before that.
