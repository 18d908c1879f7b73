# L67: A backup that ran through a rollback of all disks had partial transactions

**Found by** a model tester of the recovery fixes, on real processes. A review found the second and third cause.

**Symptom.** `backup` exited with 0, and its shards came from two snapshots.

**Cause.** After a rollback, the next snapshot has the epoch of the lost one, and a read names only the epoch. That snapshot could come from
the backup's own lease renewal, which repeated `CreateSnapshot`; from another backup; or from a later worker of the same backup.

**Fix.** A renewal sends `RenewOnly`, which opens and cuts no shard. `DescribeSnapshot` returns a digest of the nonces that the shards drew when they opened it.
A worker compares it before its first read and after its last, and all parts must have the same one.

**Attempts and limits.** The first digest varied, because `ShardRound` returned the states in the order of their arrival.
It also digested the log indexes of the cuts, which repeated in a quiet cluster at a model tester's first try (`backup_workers_equal_cut_indexes`).
`SnapshotTest.distinguishesSnapshotsWithEqualTokensAndLogIndexes` fails with those. The comparison before and after the reads still missed
reads of another snapshot between a rollback and a return of the original disks. Each read now carries the shard's nonce, which the replica compares
before and after its scan, at a cost of 8 bytes. `failsIfTheOriginalDisksReturnAfterReadsOfAnotherSnapshot` failed until then.
`Nonce` is optional in `ReadSnapshot`, because the documented request of 0.3.0 must keep working; `backup` always sends it.

**Test.** `BackupRollbackTest` has one test for each cause. On three processes, the old command exited with 0 and a part of a
transaction of 40 items; the new one exits with 1.

**Cost.** One more `DescribeSnapshot` for each worker, which needs a leader for every shard. Part files have the new member `cutDigest`. A snapshot's state grows by 8 bytes.
