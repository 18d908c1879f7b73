# L31: a backup succeeded although it was stale or incomplete

**Found by.** A model tester of the operator's tools: `operator/backup_reused_name_stale`,
`operator/backup_complete_without_data_files` and `operator/backup_during_restore`.

**Symptom.** Status 0 with a killed run's snapshot, with a data file missing from a merged copy, or with a half-restored table.

**Cause.** The name was the snapshot's token; the merge looked only for the part files; a table under restore was an ordinary
table.

**Fix.** A single worker uses a random token. One of several asks with `DescribeSnapshot` whether any shard has cut, and the merge
needs a part whose worker started before that. The last worker verifies and syncs every data file. Staging and state tables are
left out. A table that a restore publishes while the snapshot is being created fails the backup; a flag in the catalog identifies
it. A table that 0.2.0 marked as incomplete is refused by both commands.

**Test.** `BackupValidityTest` (the two tests of a killed backup, and `mergeVerifiesTheCopiedDataFiles`), the two backup tests of
`RestoreInterruptionTest`, and `BackupRestoreTest.restoresABackupOfThePreviousReleaseExceptItsIncompleteTable`; all fail with the
old tool. `backup_during_restore` was also rerun as a copy that watches the staging table.

**Cost.** The last worker reads all compressed files once. Workers that reuse a killed backup's name learn of it only at the
merge.
