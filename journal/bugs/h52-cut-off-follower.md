# H52: one failed link between two leaders stopped most transactions

**Found by** a model tester of the core (`core/detour_leaves_shards_leaderless`).

**Symptom.** With two leader sites or five replicas, and one link down, about 90% of the transactions got "in progress".

**Cause.** Each end follows shards that the other leads. Those followers knew no leader, so the router reported the shards as leaderless, and coordinators postponed their transactions.

**Fix.** The router ignores a local replica without a leader while one of the shard's nodes answers only through a [detour](h31-failed-link.md).

**Test.** `CutOffFollowerTest`, seen failing without the fix. The script passes with both triggers.

**Limit.** Those followers stay behind until the link returns, so their nodes fail `/ready` although they serve.

**Cost.** A check of the shard's nodes for each request that finds a local replica without a leader. It was not measured separately.
