# Backups and restores took an UPDATING table for absent

**Found by** a model tester who compared the releases (`old_backup_omits_updating_table`, `restore_misses_updating_table`). [The new status](table-active-before-stream-records.md) caused it.

**Symptom.** While a stream was being enabled, `backup` of 0.4.0 omitted its table with status 0, and `restore --replace` of 0.5.0 failed with a false cause.

**Cause.** Both accepted only `ACTIVE`.

**Fix.** The restore accepts `UPDATING`. Nodes report it only from cluster version 5, and an upgrade step replaces the old command before that.

**Test.** `StreamStatusTest.reportsAnActiveTableBeforeTheFinalization` and `TableStatusTest` failed before.

**Cost.** Until `finalize`, a table can be `ACTIVE` before its stream records, as in 0.4.0.
