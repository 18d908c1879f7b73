# H39: an unreadable `cluster-id` file prevented a start

**Found by** the model tester of the storage fixes (`check-storage/bad_cluster_id_block_prevents_start`).

**Symptom.** With EIO for only that file, each start exited after 30 s, and nothing moved to `damaged/`.

**Cause.** `NodeFactory` reads the file before the recovery that handles damage.

**Fix.** A file with a bad block is deleted and written again, like one that fails its checksum. `state/owner` still binds the directory to the node and the founders.

**Test.** `ClusterIdFileTest.continuesStartWithUnreadableFile`, seen failing without the fix.

**Cost.** None in normal operation. Such a start writes one file again.
