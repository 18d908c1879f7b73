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
