# L8: two wall clocks decided whether a resend applied twice after a restore

**Found by.** The manual described it, and a model tester showed it: `operator/known_l8_backup_omits_tokens`.

**Symptom.** With the source's clock 11 minutes behind, the restore did not wait, and a resend debited twice. In the source cluster, a token
from after the snapshot was reported as committed without its writes.

**Cause.** The wait compared the manifest's time with the restoring machine's wall clock. A ledger record did not say which table had its write.

## The wait

**Fix.** The tables get their names 22 minutes after the command's start, by its monotonic clock. That covers the ten minutes of resends, the
validity of a delayed resend's signature, and the lifetime of a ledger record. It applies to exports from AWS too. A renamed table skips it only if
`backup.json` shows that it was never restored, and so never had another name.

**Tests.** The three `waitsForTokens` tests of `BackupValidityTest`. Each failed without its part of the fix.

**Cost.** Without `--skip-token-wait`, a restore takes at least 22 minutes, even for an old backup or a migration from AWS.

## In the source cluster

**Failed attempts.** The first fix gave a table the id of the one that was backed up, and evaluated a reverted write again under a derived ledger key.
Model testers then broke each version of it:

| script | hole |
| --- | --- |
| `check-backup/restore_doubles_plain_write` | Before that fix, a plain write's id digested the new table's id |
| `export_restore_doubles_plain_write` | A table that was restored as an export had no original id |
| `second_restore_misreports_plain_write` | A second restore made the first evaluation valid again. The evaluations then became a chain of keys |
| `restore_after_recovery_confirms_reverted_write` | A saturated epoch counted as present |
| `nested_restore_rejects_applied_write` | A third restore selected the wrong evaluation of the chain |
| `renamed_restore_doubles_write` | A rename lost the original id, and did not wait |

`DescribeTransaction`, and a gateway that had missed the deletion, still reported a reverted commit.

**Fix.** A write is never evaluated again, so it has one record and cannot apply twice. The cluster map keeps the last deletion of each name
(`TableDeletions`), and every table of that name identifies plain writes by the same id, whatever the backup says. A record has the count of deletions
that preceded it. Its success is replayed only if it followed the deletion, or went to the very table that was backed up, before the snapshot. Any other
gets status 500, as does one with a saturated epoch or from an earlier release. A leader replays no success for a dropped table, so a stale gateway refreshes its catalog.

**Tests.** `RestoredTableResendTest` has each case and six seeded sequences of restores and renames; 17 of its 19 runs failed before. `RecordOriginTest` and
`TableDeletionsTest` cover the bounds, and `ReplayClusterTest` runs the commands.

**Scripts.** The first script and the first two of the table pass unchanged. `renamed_restore_doubles_write` now waits, and its copy with `--skip-token-wait` passes.
The copies of `second_restore_misreports_plain_write`, `restore_after_recovery_confirms_reverted_write`
and `nested_restore_rejects_applied_write` accept status 500 where they expected a second evaluation or a replay, and check the item's count. The copies of the scripts
that import an export from AWS pass `--skip-token-wait`.

**Cost.** After `--skip-token-wait`, the resend of a reverted write no longer repairs the table, and some writes that the table has get 500 too.
`DescribeTransaction` and `CancelTransaction` read the cluster map before they report a commit, while a staging table exists. So does a resend whose table is missing, which now gets 503 if that read
fails. The map grows by about 20 bytes for each of up to 1,024 names.

## Gaps of that fix

**Found by** the model tester of the fix, with the two scripts below. Both now pass.

- `commit_status_needs_metadata_group`: each commit's status read the map, and so got 503 while the metadata group was down. The restore now fences the shards once its staging
  tables exist. A map that a shard accepts then has a staging table or the publication, and only the former needs the read.
  `RestoredTableResendTest.reportsACommitWithoutTheMetadataGroup` failed before. A fence inside `PublishTables` was rejected on paper: with many shards, the request would be stale before its write.
- `upgrade_confirms_reverted_transaction`: a table that 0.2.0 deleted has no tombstone, so its reverted transactions were confirmed. An earlier release's map now decodes as one with an
  evicted tombstone. `TableDeletionsTest.confirmsNoEarlierWriteToATableThatAnEarlierReleaseDeleted` failed before.

**Cost.** One log entry per shard and restore. After any restore in an upgraded cluster, the status of a commit from before the upgrade is 500 until it expires.

## Deletions and restores that the map lacks

**Found by** a review of that fix. Real processes then showed both cases of an upgrade from 0.2.0: a retry with one invocation id added 1 to an item twice.

- With `--skip-token-wait`, a table without a tombstone gave its successor no original id. Either an earlier release had deleted it, or 1,024 other names were deleted since.
  A restore's state table counts among those, and its staging table does not.
- Release 0.2.0 did not mark restored tables. A backup after the upgrade therefore claimed that a renamed table never had another name, and its restore did not wait.

**Fix.** The id cannot be recovered, so the restore waits. Each tombstone has its cluster time, and the map keeps that of the last evicted one. After an upgrade, the controller
records its own time there. For 22 minutes after that time, `PublishTables` refuses a table unless its backup is of the name's last tombstone. The check is part of the map's
change, so no eviction can come between them. `restore` then waits as without the option. In the same period, `DescribeTable` marks the tables of earlier releases, and a backup
records that their history is unknown.

**Rejected.** Identifying plain writes by the table's name would miss the records of earlier releases. Status 500 for each retry without a record would miss a first attempt that a proxy
repeats, and refuse every write of an SDK that does not number its attempts. Keeping every recent tombstone would leave the map's size unbounded.

**Tests.** `RestoredTableResendTest.publishesNoTableWhoseRecentTombstoneWasEvicted`, `CatalogTest.distrustsTheTablesOfAnEarlierReleaseFor22MinutesAfterTheUpgrade` and both cases of
`UpgradeTest.waitsForTokensBeforeRenamingATableOfAnEarlierRelease` fail without the fix. `TableDeletionsTest` has the bounds, in place of two tests that expected the lost id.
`RestoredTableResendTest.refusesARevertedWriteUntilItsOutcomeExpires` replaces the test of a second evaluation's expiry.

**Cost.** A restore that ends within 22 minutes of an upgrade or of an evicted deletion can take 22 minutes despite `--skip-token-wait`, also for an old backup or an export, and counts its items twice.
A backup from that period makes each renamed copy of an upgraded table wait, unless the option is given. Map format 3 grows by up to 9 bytes per tombstone, and an upgrade writes the map once.

## Cases that 0.3.0 left open

**Found by** the model tester of that fix. Each showed twice on real processes, and also before the fix.

- `retry_without_tombstone`: a plain write's retry applies to a table that `CreateTable`, or the restore of an unrelated table, puts in place of one without a tombstone.
- `restore_after_old_restore`: it applies twice in a table that 0.2.0 restored just before the upgrade.
- `old_tool_rename`: the `restore` of 0.2.0 uses `CreateTable`, so its renamed copy does not count as restored, and a later restore in another cluster does not wait.

The wait above does not extend to them. In the first two, it would refuse every `CreateTable`, or every plain write, for 22 minutes after an upgrade. In the third, the cluster
gets the same requests as from any program that copies a table.

**Fix for evicted tombstones.** A name without a tombstone takes its original id from its hash, so an eviction no longer changes it. If a table or tombstone of another name has that
id, the table uses its own, as before. `RestoredTableResendTest.appliesNoRetryToATableThatIsRecreatedAfterItsTombstoneWasEvicted` failed before, and
`TableDeletionsTest.givesNoNameTheOriginalIdOfAnother` covers a collision.

**Cost.** Each plain write carries 8 more bytes to its leader, and its key is copied twice.

**What stays open** is a name that an earlier release has used, or whose 30-bit hash collides. That release's records have the table's own id, and its map does not
keep the name of a deleted table. `TableDeletionsTest.givesANewTableTheIdOfOneThatAnEarlierReleaseDeleted` is expected to fail.

A model tester of the fix for L61 added `old_restore_confirms_reverted_write`: after the `restore --skip-token-wait` of 0.2.0, a current cluster confirms reverted writes, because it
sees only a `CreateTable`. A new manifest version was rejected. It would miss existing backups, and 0.2.0 could not restore new ones after a rollback.

## Plain writes are identified by name (0.4.0)

**Fix.** The id of a plain write digests its table's name, and its payload has no table id. That needs no tombstone, so neither a collision nor an eviction matters.
The hash ids, the tombstones' times, the upgrade time, the refusal in `PublishTables` and `MayBeRestored` are deleted.

The earlier objection was that this misses the records of earlier releases. A name from before the upgrade therefore keeps its old id as `legacyTableId`, in a tombstone that is never evicted too.
The leader uses the old identity only if the ledger has a matching record. Deletions and restores just before an upgrade, and the `restore` of 0.2.0, are excluded by an upgrade step.

**Rejected on paper.** Refusing every deletion for 22 minutes after an upgrade would save that one field of the tombstone, and break programs that delete tables.

**Tests.** `RestoredTableResendTest.appliesNoRetryToATableThatIsRecreatedAfterItsTombstoneWasEvicted` now uses two names whose hashes collide, and fails on f33c1e6.
`appliesNoRetryToATableThatIsRestoredAfterItsTombstoneWasEvicted` replaces the test of the refusal. `UpgradeTest` resends plain writes that 0.3.0 recorded.
The tests of the deleted mechanisms in `TableDeletionsTest`, `CatalogTest` and `UpgradeTest` are deleted, as is the expected failure that the upgrade step excludes.

**Cost.** A plain write to a name from before the upgrade computes two more digests, carries about 20 more bytes, and takes up to three more ledger lookups. That was not measured.
Nothing enforces the upgrade step.
