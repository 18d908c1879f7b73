# An absent founder left shards down and items pending

**Found by.** A review. A model tester of replication, on real processes: `replication/known_h9_absent_founder`.

**Symptom.** Half of the shards served, and transactions that also touched the others left items pending.

**Cause.** A shard's first election needs every voter, but the cluster accepted tables before all shards had had one.

**Fix.** `cluster found` (L1) waits for every node, and founds the metadata group only after every replica of the data shards is
current. Until then no table exists. The script passes, but only because its erased nodes now wait for a founding.

**Test.** `ClusterFoundingTest`.

**Cost.** A new cluster serves nothing until all of its nodes run.
