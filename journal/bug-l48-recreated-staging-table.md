# L48: a restore publishes a recreated staging table

**Found by** the model tester that reran all scripts (a variant of `operator/restore_into_recreated_table`). **Open.** No fix was attempted, and no test shows it.

**Symptom.** The staging table was deleted and created again while the restore was paused. It exited with 0, with 604 of 1,000 items.

**Cause.** `CreateTable` accepts a staging table's name, and the restore addresses that table by its name.
