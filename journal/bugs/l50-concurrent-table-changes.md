# L50: `UpdateTimeToLive` confirmed a change that it had skipped

**Found by** a model tester for clients (`clients/concurrent_ttl_change_misreported`).

**Symptom.** Concurrent calls disabled one expiry attribute and enabled another. For six of eight tables, their responses fitted no serial order.

**Cause.** The changes that wait on a loop share one write of the cluster map. The response came from the cached table, which had all of them.
`UpdateTable` returned another call's settings in the same way, and `CreateTable` answered "not found" after a concurrent deletion.

**Fix.** These three answer with the table that their own last evaluation produced. Deletions, keys and nodes already used their own status.

**Tests.** The three cases of `ConcurrentTableChangeTest` fail without the fix. The script passes.

**Cost.** None.

The model tester of this fix saw a successful `DeleteTable` describe its table as protected (`deletion_reports_protected_table`).
`describesNoDeletedTableAsProtected` failed before that was corrected, and the script passes.
