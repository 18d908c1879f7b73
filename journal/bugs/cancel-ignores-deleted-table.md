# `transaction cancel` ignored a deleted idempotency table

**Found by** a model tester, as a lead. `cancel_ignores_deleted_table` then showed it on real processes.

**Symptom.** While the idempotency table was deleted, the command reported a paid and an open order as revoked. After the undeletion, both were paid. The command also failed if any table was deleted while it listed them.

**Cause.** It examined only what `ListTables` returned, and required each of those tables to still exist.

**Fix.** `ListDeletedTables` returns each table's keys. The command fails if a deleted idempotency table can hold the id, and checks that before and after it examines the others. With `--idempotency-table`, only deleted tables of that name count, and a commit is still reported. A table that vanishes from the list is skipped.

**Test.** `TransactionCommandClusterTest.refusesKeyWhileIdempotencyTableCanBeUndeleted` and `skipsTableThatIsDeletedAfterItsListing` failed before. The script passes.

**Cost.** After a deletion or a `restore --replace`, the keys of that table get no answer but a commit until it is purged or undeleted. A node of 0.4.0 lists no keys, so there every deleted table counts.

**Limit.** Without an option, a table is missed if it is both deleted and undeleted during the command. So is one that is created later.
