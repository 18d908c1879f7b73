# L67: A backup that ran through a rollback of all disks had partial transactions

**Found by** a model tester of the recovery fixes, on real processes. A review found the second and third cause.

**Symptom.** `backup` exited with 0, and its shards came from two snapshots.

**Cause.** After a rollback, the next snapshot has the epoch of the lost one, and a read names only the epoch. That snapshot could come from
the backup's own lease renewal, which repeated `CreateSnapshot`; from another backup; or from a later worker of the same backup.

**Fix.** A renewal sends `RenewOnly`, which opens and cuts no shard. `DescribeSnapshot` returns a digest of the token's cut indexes.
A worker compares it before its first read and after its last, and all parts must have the same one.

**Attempts and limits.** The first digest varied, because `ShardRound` returned the states in the order of their arrival.
Two cases remain undetected, since closing them needs a snapshot id in the log and in peer reads: a later worker's snapshot that has the lost
one's log index on every shard, and reads of another snapshot between a rollback and a return of the original disks, all within one backup.
`failsIfTheOriginalDisksReturnAfterReadsOfAnotherSnapshot` is expected to fail.

**Test.** `BackupRollbackTest` has one test for each cause. On three processes, the old command exited with 0 and a part of a
transaction of 40 items; the new one exits with 1.

**Cost.** One more `DescribeSnapshot` for each worker, which needs a leader for every shard. Part files have the new member `cutDigest`.
