# `purge` named the snapshot of a backup that had ended

**Found by** a check of the manual on real nodes (`purge_names_finished_backup`), in unreleased code.

**Symptom.** For one lease after a complete backup, `purge` listed "the snapshot of a running backup" as a retention.

**Cause.** The metadata group now takes part in a snapshot, and keeps it until the lease ends.

**Fix.** A node reports only the snapshots of data shards, which have the items.

**Test.** `EncryptionApiTest.reportsNoSnapshotOnceEveryDataShardIsReleased` failed before.

**Cost.** None.
