# L74: a table that was reported as missing could still be written

**Found by** a model tester of the fix for L72 (`commit_after_table_not_found`).

**Symptom.** While the node that ran `DeleteTable` was paused, `GetItem` got `ResourceNotFoundException`, and a later transaction committed on that table at another node.

**Cause.** A gateway reported a `DELETING` table as missing before the shards had dropped it. The other gateway had an older map.

**Fix.** Such a request gets status 503 until the name is free. The replay of a token still gets its outcome.
The model tester of that fix found the same answer from `UpdateTable` and `UpdateTimeToLive`, which now get `ResourceInUseException`.

**Test.** `TableDeletionOrderTest.reportsNoTableAsMissingThatCanStillBeWritten` failed before.

**Cost.** Clients retry until the deletion has ended, which needs every shard.
