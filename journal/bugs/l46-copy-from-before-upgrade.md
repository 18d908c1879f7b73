# L46: a copy from before the upgrade overrode an intact witness and marker

**Found by** a model tester of disk faults (`disks/old_format_copy_loses_commits`).

**Symptom.** Two sites upgraded and committed while the third stayed down. One lost its disk, and the other returned to its copy from before the upgrade.
Every shard served, without the 50 confirmed items.

**Cause.** The first fix of [H17](h17-upgrade-after-rollback.md) took every directory of an earlier format for a rollback of the cluster, and discarded the witness and the marker.

**Fix.** The marker is always kept, since an earlier release overwrites it in a real rollback. The witness stores each shard's last term at the conversion. It discards
a position only if a log of the earlier format has a later term, which a quorum on the earlier release must have elected. The script passes, as do
`operator/upgrade_after_rollback` with 0.1.0 and 0.2.0 and `operator/rollback_serves_no_shard`.

**Rejected.** Accepting the copy if all replicas agree: two copies restored by mistake also agree with a site that was never upgraded.

**Tests.** `UpgradeRollbackTest.copyFromBeforeTheUpgradeAndAnEmptyDiskElectNoLeader` and
`DiskFaultTest.markerOfAnUpgradeContradictsAnOldCopyOnlyForThisRelease` fail if the discard is unconditional. `CommitWitnessTest` lists the cases.

**Cost.** To upgrade restored copies that the earlier release has not served, the operator must delete the witnesses and markers.

## One start of the earlier release erased the witness

**Found by** a model tester of disk faults (`disks/earlier_release_erases_witness`), with the same loss.

**Cause.** Both releases used one witness file, and 0.2.0 overwrites it even without a quorum.

**Fix.** This release has its own file name. It imports and syncs the positions of 0.2.0, and deletes that file once the directory is converted.
That replaces the inverted checksums. The earlier release still overwrites the marker, which equals a reboot. The script passes.

**Test.** `UpgradeTest.upgradesUnchangedCopiesAgainOnlyWithoutTheLaterWitnesses` erases the file of 0.2.0, and fails if the name is shared.

**Cost.** The witness has 64 bytes per shard instead of 32.
