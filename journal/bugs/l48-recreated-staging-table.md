# L48: a restore published a recreated staging table

**Found by** the model tester that reran all scripts (a variant of `operator/restore_into_recreated_table`).

**Symptom.** The staging table was deleted and created again while the restore was paused. It exited with 0, with 604 of 1,000 items.

**Cause.** `CreateTable` accepts a staging table's name, and the restore addressed that table by its name. It also took a batch's marker as proof of its items,
although `cluster recover` or a client can remove those.

**Fix.** The state table records the staging table's `TableId`, and `PublishTables` requires that id. Ids are never reused, so a match proves that every
batch went to that table. A resume that finds another id starts again with a new staging table. After the wait for tokens, the restore also counts the items.

**Tests.** In `RestoreInterruptionTest`, `publishesNoOtherTableWithTheNameOfItsStagingTable` and `publishesNoStagingTableThatHasLostAnItem` failed before.
The script passes, as a copy with `--skip-token-wait`.

**Cost.** One scan of each table, which counts against `--max-mib-per-second`.

## A recovery after the count

**Found by** the model tester of the fix: `recovery_after_count_publishes_incomplete_table`. `cluster recover` removed items that had been counted, and the restore published the rest.

**Fix.** The restore reads the nodes' highest generation before the count, and fails if it is higher before the publication, or after it. In the second case the tables
exist, as after a recovery that follows a restore, and the message says to delete them. The script passes, and `RestoreInterruptionTest.failsIfARecoveryFollowsTheStartOfTheCount` failed before.

**Cost.** Three requests to every node, each of which waits 8 s for a silent one.
