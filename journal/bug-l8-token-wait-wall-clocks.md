# L8: two wall clocks decided whether a resend applied twice after a restore

**Found by.** The manual described it, and a model tester showed it: `operator/known_l8_backup_omits_tokens`.

**Symptom.** With the source's clock 11 minutes behind, the restore did not wait, and a resend debited twice.

**Cause.** The wait compared the manifest's time with the restoring machine's wall clock.

**Fix.** The tables get their names 11 minutes after the command's start, by its monotonic clock. Loading runs during that time. A
DynamoDB export, whose tokens Wold never confirmed, still skips the wait by a wall clock, but only when it is a day old.

**Test.** `BackupValidityTest.waitsForTokensWhateverTheSourcesWallClockSaid`, which fails with the old tool.

**Cost.** Without `--skip-token-wait`, each run that keeps a name takes at least 11 minutes, even for an old backup.

## In the source cluster

After `DeleteTable` and `--skip-token-wait`, a plain write's retry applied twice, because its id digests the table's id
(`check-backup/restore_doubles_plain_write`, by the model tester of the first fix). A token from after the snapshot was reported as committed without its writes.

**Fix.** A backup stores each table's `LineageId`. A table that is restored in its cluster under its name gets a `RestorePoint`, and identifies plain writes
by the original table's id. Each ledger record stores the last snapshot that lacks its write, and the last restore of its tables. A reverted write
runs again under a derived ledger key, so its first record still answers if a later backup is restored next. A partly reverted transaction gets 500.

**Rejected on paper.** Refusing `--skip-token-wait` there would delay the most common recovery by 11 minutes.

**Tests.** Three cases of `RestoredTableResendTest` fail without the restore point, and `ReplayClusterTest` runs the commands. Both scripts pass.

**Cost.** The record shares one word with the date of [L34](bug-l34-delayed-resend.md).

## Exports

One table of a backup can be restored as an export, and then skipped the wait by its wall-clock time. An export that Wold wrote now always waits
(the second case of the test above, which failed). So no wall clock decides for a token that Wold confirmed.

Such a restore also had no `RestorePoint`, so a plain write's retry applied twice (`export_restore_doubles_plain_write`, by the model tester of the ledger fixes).
The summary now has the lineage and the epoch. The export case of `ReplayClusterTest.appliesAPlainWriteOnceAcrossARestoreWithoutTheTokenWait` failed before.

## Repeated restores

That tester also restored an older backup and then a newer one (`second_restore_misreports_plain_write`). A plain write that the table contained got the
failed condition from between the restores, and one that was reverted twice got a mismatch. Its evaluations used the two ledger keys that are meant for
calls with equal ids, and a rejection had no epoch.

**Fix.** The evaluations form a chain of keys (`EvaluationKeys`), and the last one that the table reflects answers. A rejection ends the chain, and also answers
if the table reflects none. Preferring the first valid record was rejected on paper: it confirms a reverted write after a restore from a backup of the restored table.

**Tests.** In `RestoredTableResendTest`, `appliesAPlainWriteOnceAfterEachRestoreThatRevertsIt` and `replaysTheEvaluationOfAPlainWriteThatTheRestoredBackupReflects` failed before.

**Cost.** A plain write to a restored table takes five times as many ledger lookups, in memory.

## Still open

- An export from AWS skips the wait once it is a day old. Waiting would delay every migration, which both releases start at once.
- `DescribeTransaction` names no tables, so it reports a reverted commit (`RestoredTableResendTest.describesARevertedTransactionAsNotCommitted` is expected to fail).
  So does a resend through a node that still has the deleted table, or after a second restore from a backup of the restored table. None applies twice.

**After a recovery.** The model tester of this fix showed that a reverted write was confirmed in any cluster that had been recovered
(`restore_after_recovery_confirms_reverted_write`): the epochs and table ids of a later generation (L41) saturated the record's fields.
Each field is now divided among 16 generations (`RecordOriginTest`). It saturates after 15 recoveries, or 65,535 backups between two.

**Open, with no fix tried and no test.** The same tester applied a write twice by restoring a table under another name, and a backup of that copy under the
first name (`renamed_restore_doubles_write`). A restore under a new name neither waits nor keeps the lineage.
