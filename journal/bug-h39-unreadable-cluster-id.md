# H39: an unreadable `cluster-id` file prevents a start

**Found by** the model tester of the storage fixes (`check-storage/bad_cluster_id_block_prevents_start`). **Open.** No fix was attempted.

**Symptom.** With EIO for only that file, each start exited after 30 s, and nothing moved to `damaged/`.

**Cause.** `NodeFactory` reads the file before the recovery that handles damage.

**Test.** `ClusterIdFileTest.continuesStartWithUnreadableFile` is expected to fail.
