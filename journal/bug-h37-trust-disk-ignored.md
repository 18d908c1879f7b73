# H37: the first `--trust-disk` after a start on an empty directory has no effect

**Found by** the model tester of the replication fixes (`check-replication/trust_disk_ignored_after_empty_start`). **Open.** No fix was attempted.

**Symptom.** With one site down, no shard served until a second start with the option. 0.2.0 serves after the first.

**Cause.** The empty disk's term query raises the node's disk epoch (L20) at its peer, and `DiskFence` then distrusts the intact disk.

**Test.** `OldCopyTest.trustedCurrentDiskServesAfterAStartOnAnEmptyDisk` is expected to fail.
