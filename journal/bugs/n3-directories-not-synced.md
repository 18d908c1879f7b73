# N3: new directories and renamed files were not synced

**Found by** a model tester with `strace` (`leads/created_directories_not_synced`), and a review of the assumptions about Linux.

**Symptom.** A power loss could lose the access log's directory, or return the `cluster.toml` from before a rollback.

**Cause.** `AccessLogFiles` and `PrivateFiles` did not use `Directories`. Nor did `BackupDirectory` and `ArchiveDirectory`, as a later review of the tests found: the output directory of a complete backup was not synced in its parent.

**Fix.** All four use it. Every file that the commands replace is now durable when the call returns.

**Test.** `AccessLogFilesTest.syncsTheParentOfEachCreatedDirectory` failed before. No power was cut.
`PrivateFilesTest`, `BackupDirectoryTest` and `ArchiveTest.syncsTheParentOfEachCreatedDirectory` fail without the syncs of their classes.

**Cost.** One more sync for each replaced file.
