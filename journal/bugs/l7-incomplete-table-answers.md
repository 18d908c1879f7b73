# L7: a table answered clients during its restore

**Found by.** The manual described it, and a model tester showed it: `operator/known_l7_restore_serves_incomplete_table`.

**Symptom.** A conditional put created an account that the backup had.

**Cause.** The restore loaded an ordinary table under its final name.

**Fix.** It loads staging tables, and `PublishTables` gives all of them their names and settings in one change of the cluster map.

**Test.** `RestoreInterruptionTest.clientsGetNoAnswerFromAnIncompleteTable`, which fails with the old tool, and
`CatalogTest.publishesAllStagingTablesOrNone`. The script was rerun as a copy that sends its requests once the staging table has
items.

**Cost.** One operation, one flag in the map and a reserved form of table names. An incomplete restore of 0.2.0 cannot be resumed.
