# L72: a request that spanned a table's deletion showed part of a transaction

**Found by** a model tester of the core (`table_recreated_during_call`), with one disk read of 550 ms.

**Symptom.** `TransactGetItems` returned an item of the deleted table beside a write that had followed its recreation. A transaction committed after such a write, and its part in the old table was lost.

**Cause.** A read's second pass did not check for a dropped table. A shard acknowledged `DropTable` while votes on that table were pending, whose attempts could get their other votes later.

**Fix.** The second pass fails for a dropped table. `DropTable` is acknowledged once the pending marks on the table, condition checks included, are resolved.

**Tests.** Both of `TableDeletionOrderTest` failed before.

**Cost.** `DeleteTable` waits for the table's pending transactions, and each shard decodes its pending votes for it.
