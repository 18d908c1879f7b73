# H37: the first `--trust-disk` after a start on an empty directory had no effect

**Found by** the model tester of the replication fixes (`check-replication/trust_disk_ignored_after_empty_start`).

**Symptom.** With one site down, no shard served until a second start with the option. 0.2.0 serves after the first.

**Cause.** The empty disk's term query raised the node's disk epoch (L20) at its peer, and `DiskFence` then distrusted the intact disk. Without a
reboot in between, the empty disk's marker overrode the option too.

**Fix.** A trusted replica exceeds a claim whose disk, as far as the peer knows, never finished its recovery. A disk identity now starts with bits of its
lineage, and the option ignores a marker of another lineage. The script passes.

**Tests.** `OldCopyTest.trustedCurrentDiskServesAfterAStartOnAnEmptyDisk` and `DiskFaultTest.trustsDiskWhoseMarkerIsOfAStartOnAnEmptyDirectory` failed before.

**Cost.** If the other disk did recover after the peer left, only the witness shows that the trusted one is old ([L12](l12-trusted-old-disk.md)).
That took two starts with the option before.
