# A purge ended before the deletion of a `damaged` directory was synced

**Found by** a review of the tests for races, in unreleased code.

**Symptom.** With that sync delayed by 3 s, `wold purge` succeeded while the node still reported no last purge, and `EncryptionClusterTest` failed. A power loss just then could have returned the directory.

**Cause.** The command waited until the directory was no longer listed, which precedes the sync.

**Fix.** The node counts a quarantined state until its deletion is synced. After a failed deletion it tries again every minute, so that the count also ends if an operator deletes the directory.

**Test.** `EncryptionClusterTest.stopsWithoutItsKeyAndPurgesPlaintextFiles` fails with that delay before the fix, and passes with it afterwards. The delay is not part of that test. `EncryptionApiTest.countsAQuarantinedStateUntilItsDeletionIsSynced` fails if the report counts only the listed directories. The retry after a failed deletion has no test.

**Cost.** None.
