# H17: a rollback, or the upgrade after it, served no shard

**Found by** model testers of the operator's tools (`operator/upgrade_after_rollback`, `t2-operator/rollback_serves_no_shard`).

**Symptom.** After a return to copies of the data directories, 0.2.0 or the next upgrade reported that most replicas have empty or old disks.

**Cause.** The first upgrade's witness and marker are outside the data directory, and proved that the copy had lost entries.

**Fix.** Both now show the data format that wrote them: format 3 inverts the witness's checksums and negates the marker's identity. Earlier
releases take them for damaged or foreign, and start as after a reboot. This release reads both forms, and discards its own before it converts a
directory of an earlier format. Both scripts pass.

**Limit.** The witness no longer exposes a directory from before the upgrade that is restored by mistake. The peers' disk epochs still do ([L2](bug-l2-old-copy.md)).

**Tests.** `UpgradeTest.upgradesAgainAfterARollbackOfTheDataDirectories`, `DiskFaultTest.markerOfAnUpgradeContradictsNoDirectoryOfTheEarlierFormat` and
`WitnessFileTest.keepsOnlyRecordsThatNoLaterDataFormatHasWritten` fail without the fix.

**Cost.** The first start after a rollback needs every site.
