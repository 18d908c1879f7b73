# H17: the upgrade after a rollback serves no shard

**Found by** the model tester of the operator's tools (`operator/upgrade_after_rollback`). **Open.**

**Symptom.** After a return to 0.1.0 and copies of its data directories, a second upgrade reported that most replicas have empty or old disks.

**Cause.** The first upgrade's witness files are outside the data directories, and 0.1.0 neither updates nor deletes them.

**Mitigation.** The manual's rollback now includes the witness files. The code is unchanged.

**Test.** `UpgradeTest.upgradesAgainAfterARollbackOfTheDataDirectories` is expected to fail.
