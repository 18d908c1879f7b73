# X12: a device error at a start selected an older cluster map

**Found by** a review of the fix of [L39](l39-transient-device-error.md). Confirmed by a unit test, not on running nodes.

**Symptom.** After a transient EIO from the newer map file, the node started with the previous map, and so with a revoked key, until a peer sent the current one.

**Cause.** `MapFiles.readFile` took every `StorageException` for damage.

**Fix.** Only a failed checksum or a bad block counts as damage. Any other error ends the start, as for the other files.

**Test.** `RevokedKeyTest.refusesToStartAfterDeviceErrorInAMapFile`, seen failing without the fix.

**Cost.** A transient device error in a map file now ends the start, and the supervisor must repeat it.
