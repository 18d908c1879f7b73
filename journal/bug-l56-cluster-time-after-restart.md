# L56: a request from before a restart of all running nodes looked fresh, and applied twice

**Found by** the simulator, with seed 2,528,524 on commit 93ae4ee. **Partly fixed; that seed still fails.**

**Cause.** Cluster time survives such a restart only as far as a shard has logged it, and an idle data shard logs none. While the metadata group cannot commit, the restarted
nodes therefore count from an earlier time, and their ledgers age. A suspended gateway that resumes brings its old time, by which its request is new.
With real settings, the metadata group must be down for about a whole retention period.

**Fix,** for an outage after the restart. A leader treats as stale each stamp from before its own synchronization, and, until then, each stamp that is over 4 s ahead of it.

**Test.** Both cases of `SuspensionTest.appliesRequestOnceIfTheRestartedNodesLackTheMetadataGroup` fail without the fix.

**Cost.** A node that leads within 4 s of its synchronization refuses, with 503, the writes that arrived before it.

**Open.** After an outage before the restart, the metadata group itself continues from an earlier time. `appliesRequestOnceIfTheMetadataGroupWasDownBeforeTheRestart` is expected to fail.
Two options were not tried: idle data shards could log their offset while the metadata group is down, or each such restart could skip far ahead, which would also end the
checks that depend on a table's age.
