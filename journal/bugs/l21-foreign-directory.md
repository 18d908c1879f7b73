# Another cluster's data directory was accepted

**Found by.** A model tester of replication, on real processes: `replication/foreign_data_directory`.

**Symptom.** The foreign cluster map replaced this cluster's on all nodes, and no key or item worked.

**Cause.** The owner file has a fingerprint of the founders, without `cluster_id`.

**Fix.** `state/cluster-id` is checked before the storage opens. It is a separate file, because a torn rewrite of the owner file
would quarantine the data. The script passes.

**Attempts and limits.** Data formats 1 and 2 do not store `cluster_id`, so the first start after an upgrade has to accept the
directory.

**Test.** `NodeIdentityClusterTest.refusesTheDataDirectoryOfAClusterWithTheSameFounders`.

**Cost.** One sync per start.
