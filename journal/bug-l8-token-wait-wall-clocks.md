# L8: two wall clocks decided whether a resend applied twice after a restore

**Found by.** The manual described it, and a model tester showed it: `operator/known_l8_backup_omits_tokens`.

**Symptom.** With the source's clock 11 minutes behind, the restore did not wait, and a resend debited twice.

**Cause.** The wait compared the manifest's time with the restoring machine's wall clock.

**Fix.** The tables get their names 11 minutes after the command's start, by its monotonic clock. Loading runs during that time. A
DynamoDB export, whose tokens Wold never confirmed, still skips the wait by a wall clock, but only when it is a day old.

**Not changed.** The script's second case resends a token from after the snapshot to the source cluster, after `DeleteTable` and
`--skip-token-wait`, and objects to the answer that it committed. It did commit, and a token must keep its outcome when its table
is deleted, so any other answer would break that promise. The script therefore still prints `BUG` for that case alone.

**Test.** `BackupValidityTest.waitsForTokensWhateverTheSourcesWallClockSaid`, which fails with the old tool.

**Cost.** Without `--skip-token-wait`, each run that keeps a name takes at least 11 minutes, even for an old backup.

**Still open.** The model tester of this fix showed that a plain write's retry applies twice in the source cluster after `DeleteTable` and
`--skip-token-wait`, which the manual called safe (`check-backup/restore_doubles_plain_write`). The write's id is a digest of the stored key,
which includes the table's id. No fix was attempted; the manual and the option's help no longer call the case safe.
`ReplayClusterTest.appliesAPlainWriteOnceAcrossARestoreWithoutTheTokenWait` is expected to fail.
