# H17: a rollback, or the upgrade after it, served no shard

**Fixed in 0.4.0** by [a new cluster id for each rollback](../upgrade-rollback.md). The mechanisms, tests and open cases below are those of 0.3.0.

**Found by** model testers of the operator's tools (`operator/upgrade_after_rollback`, `operator/rollback_serves_no_shard`).

**Symptom.** After a return to copies of the data directories, 0.2.0 or the next upgrade reported that most replicas have empty or old disks.

**Cause.** The first upgrade's witness and marker are outside the data directory, and proved that the copy had lost entries.

**Fix.** Format 3 has its own witness file and negates the marker's identity, so earlier releases start as after a reboot.
This release discards a witnessed position once the earlier release has elected a leader on the copy. Both scripts pass.

**Failed attempt.** Discarding the witness and marker for every directory of an earlier format lost commits ([L46](l46-copy-from-before-upgrade.md)).

**Tests.** `UpgradeRollbackTest.upgradeServesAfterTheEarlierReleaseHasServedTheCopies`, and those of L46.

**Cost.** The first start after a rollback needs every site.

## An interrupted upgrade, and a second rollback

**Found by** a model tester of disk faults (`disks/interrupted_upgrade_keeps_witness`, `disks/second_rollback_blocks_upgrade`).

**Causes.** Only the converting process knew that the log had an earlier format. And a second rollback to the same copy elects the same terms again.

**Fix.** The data directory records its conversion before its format changes, and the witness handles each conversion once per shard.
A replica also proves a rollback if it has become current under a new disk identity, which the earlier release's marker shows. That needed every voter
on that release. Both scripts pass, as do the two above and those of L46.

**Failed attempt.** The witness file of 0.2.0 also counted as that proof. A copy can include it, and the model tester of this fix then lost 50 of 50 items
(`copy_from_first_rollback_loses_commits`). That script passes now, as does the row "intermediate copy with its witness" of `CommitWitnessTest`, which failed.

**Open.** After a second rollback and a reboot, a log without a new highest term equals an old copy from the first rollback, which must not vote.
`CommitWitnessTest.discardsAPositionAfterASecondRollbackToFormat1AndAReboot` and its variant for format 2 are expected to fail.

**Failed attempt** at that case. Without a marker, a disk identity that differs from the last conversion's counted as the proof. Both tests then passed, and the row
"intermediate copy with its witness" discarded a committed position. The two inputs differ only in a term between the first and the highest, and in a random number.
Each start after a reboot draws a new identity, and a conversion sees only the last one, so an unknown identity can also be that of a copy. Earlier releases log no wall time that would
order the two. A copy of their files can have new modification times, and an idle shard logs nothing by which a second rollback would differ from the first.

**Rejected.** Letting all voters agree on the rollback. One that has acted on the agreement no longer shows it, so a crash could strand the others.

**Tests.** `UpgradeRollbackTest.upgradeServesAfterASecondRollbackToTheSameCopies` fails without the second proof. `ConversionFileTest` fails without each rule of the stored record;
only the script kills a real conversion.

**Cost.** One small file in a converted directory.
