# H17: a rollback, or the upgrade after it, served no shard

**Found by** model testers of the operator's tools (`operator/upgrade_after_rollback`, `operator/rollback_serves_no_shard`).

**Symptom.** After a return to copies of the data directories, 0.2.0 or the next upgrade reported that most replicas have empty or old disks.

**Cause.** The first upgrade's witness and marker are outside the data directory, and proved that the copy had lost entries.

**Fix.** Both now show the data format that wrote them: format 3 inverts the witness's checksums and negates the marker's identity. Earlier
releases take them for damaged or foreign, and start as after a reboot. This release reads both forms, and discards a witnessed position once
the earlier release has elected a leader on the copy. Both scripts pass.

**Failed attempt.** Discarding the witness and marker for every directory of an earlier format lost commits ([L46](bug-l46-copy-from-before-upgrade.md)).

**Tests.** `UpgradeRollbackTest.upgradeServesAfterTheEarlierReleaseHasServedTheCopies`, and those of L46.

**Cost.** The first start after a rollback needs every site.
