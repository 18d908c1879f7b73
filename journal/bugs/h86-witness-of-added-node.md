# H86: the witnesses of added nodes stopped the upgrade after a rollback

**Fixed in 0.4.0** by [a new cluster id for each rollback](../upgrade-rollback.md). The mechanisms, tests and open cases below are those of 0.3.0.
`UpgradeTest.movesShardsToTheSameNodeAgainAfterARollbackAndAReboot` covers the fix.

**Found by** a model tester of the operator's tools (`upgrade_after_rollback_with_added_nodes`).

**Symptom.** Two nodes were added after an upgrade, emptied at its rollback, and joined 0.2.0. The next upgrade left 4 of 9 shards in `LOST_DISKS`.

**Cause.** The proof of a rollback compares a replica with its previous conversion ([H17](h17-upgrade-after-rollback.md)), and these nodes had none.

**Fix.** The witness records that the node's id exceeds all ids from before the upgrade ([L70](l70-node-of-abandoned-upgrade.md)). Such a node has no old copy,
so a log entry of an earlier release proves the rollback for all shards. The script passes.

**Rejected.** Discarding the position at every first conversion. A node that was upgraded with an empty disk could then vote with an old copy, as in L46.

**Test.** `CommitWitnessTest.discardsAPositionAtTheFirstConversionOnlyOnAnAddedNode` fails without the fix.

**Cost.** One previously unused byte in each record of the witness.

## A shard that moved to the same node in both histories

**Found by** the same model tester (`upgrade_after_rollback_with_repairs`). Automatic repairs suffice, and such a replica has no previous conversion either.

**Fix.** If 0.2.0 had never witnessed the shard on that node at the previous conversion, the proof is that it has now, and that its marker has the replica's new disk identity.
The script passes, as does `CommitWitnessTest.discardsAPositionOfAMovedShardOnlyAfterARollback`, whose first row failed.

**Open.** A reboot erases the marker, and 0.1.0 has no witness. The log then equals an older copy.
`CommitWitnessTest.discardsAPositionOfAMovedShardAfterARollbackAndAReboot` is expected to fail.

**Cost.** A copy passes that proof if it is restored with its marker and its witness of 0.2.0, and the node had lost that witness and the replica before the upgrade.

**Open too,** found by a model tester of the fix for L70 (`rollback_after_recovery --stopped`). After a rollback to before a recovery, the witnesses refuse the copies as disks from before it. No fix was attempted.
