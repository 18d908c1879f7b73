# H49: a burst of table changes exhausted the heap

**Found by** the model tester of the clients (`clients/expiry_disable_burst_oom`).

**Symptom.** 4,800 concurrent calls that disabled expiry ended a node with 1 GiB and 120 shards.

**Cause.** Each call sent its own fence to every shard, outside all budgets. Revocations and deletions of one table did the same.

**Fix.** A loop runs one fence, and one deletion per table, at a time. The calls that arrive meanwhile share the next run.

**Test.** `BroadcastBurstTest`.

**Cost.** A concurrent call waits for one more broadcast.
