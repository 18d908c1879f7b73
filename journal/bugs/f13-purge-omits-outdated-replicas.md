# F13: a purge did not name the copies that it cannot reach

**Found by** a review of the promises.

**Symptom.** A replica from before a recovery, or one that had moved away, keeps its items. `wold purge` then waited for "earlier writes" until its timeout. It never mentioned the disks of removed nodes.

**Cause.** A node's report did not distinguish such a replica from one that lags.

**Fix.** The command fails with the node, its outdated shards and the remedy. A successful purge names the removed nodes, backups, archives and copies of disks as not purged.

**Test.** `ClusterKeysTest` and `EncryptionClusterTest`.
They fail without the two messages. On real nodes, `ReplacedDiskTest.servesTheSurvivingDataAfterARecoveryAndRefusesOlderDisks` fails if a disk from before a recovery is not reported as outdated,
and `NodeCommandsTest.removesANodeThatNeverJoined` if the removed node is not named. `EncryptionApiTest.reportsAReplicaThatHasMovedAwayUntilItIsDeleted` fails if a moved replica is not reported.

**Cost.** None. The operator still deletes those copies, because a disk from before a recovery may hold the only copy of commits.
