# `purge` missed a disk that was emptied before its node's first rotation

**Found by** a model tester, as a lead, and shown with a simulated server. Not run on real processes.

**Symptom.** The command rotated the new disk's key without waiting for its replicas, and reported success. Their catch-up could then store a deleted item from a peer's log.

**Cause.** It recognized a new disk only by a lower key version, but a disk has version 1 until its first rotation.

**Fix.** `DescribeEncryption` reports `DiskIdentity`, and `purge` and `encryption rotate` start again whenever that changes. The comparison of versions remains for nodes of 0.4.0.

**Tests.** `ClusterKeysTest.startsAgainAfterANodeHasLostItsDiskBeforeItsFirstRotation` failed without the fix. `EncryptionApiTest.reportsAnotherIdentityForAnEmptiedDisk` covers the node.

**Cost.** A reboot changes the identity too, and so causes one more rotation on every node. No peer message or stored format has changed.
