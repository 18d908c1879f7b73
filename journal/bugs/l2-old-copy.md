# An old copy and an empty disk outvote the third site (partly fixed)

**Found by.** A review. Model testers of replication, on real processes: `replication/known_l2_old_copy_and_empty_disk` and
`check-replication/old_copy_of_idle_shard`.

**Symptom.** The shards serve without the commits of the two sites that lost state.

**Cause.** A copy that includes the witness counts as complete. The first fix renewed the disk epoch (L20) only while the log grew, so a
copy of an idle shard never became outdated. It also renewed it at each start, so a copy that was started often enough reached the newest epoch.

**Fix.** A current replica increments its epoch every 5 s while it has a leader, with or without writes, and the other members store it. The
third site recognizes any copy after which it served the shard with that node for over 5 s. `old_copy_of_idle_shard` passes.

**What cannot be fixed.** `known_l2_old_copy_and_empty_disk` makes its copy later than that, and still shows the bug. Compare two executions:

1. c stops. a reboots, and b loses its disk.
2. c stops, and a is copied with its witness. a and b commit. a reboots on the copy, and b loses its disk and witness.

All three nodes start with the same bytes. The first must serve, because commits survive the loss of one site's disks and a power loss of
all sites. Two old copies equal two reboots in the same way.

**Failed attempt.** Counting a rebooted replica as incomplete whenever another is empty stops both executions. It failed
`lossOfOneSiteHealsAfterEveryMachineRebooted`, `RandomScheduleTest` and six more tests, and would miss two old copies.

**Limit.** A node renews no epoch while its log has no space left. Any other full disk does, which `OldCopyTest.peerRecognizesACopyOfAFullDisk` shows; it failed before.

**Tests.** In `OldCopyTest`, `peerRecognizesACopyOfAnIdleShard` and `repeatedStartsDoNotMakeACopyCurrent` failed before this fix.
`oldCopyWithItsWitnessAndAnEmptyDiskElectNoLeader` is expected to fail.

**Cost.** Per replica, one message to each member and one log record on each, every 5 s. An idle node therefore syncs its log too.

## Regression: renewals filled the log of a full disk

**Found by** a model tester (disks): `idle_epochs_exhaust_full_disks`. With no free byte at two sites, reads stopped after 150 s without a write.

**Cause.** A full node logged each renewal of the third site. Each shard renewed at its own time, so each record took a frame of 4 KiB.

**Fix.** All groups of a loop renew in the same tick. Below 12% of the reserve, a peer's renewal stays in memory until a checkpoint or until there is
space. The epoch of a new recovery is still written at once. The script passes, at 0.4 frames per second instead of 4.5.

**Tests.** In `FullFollowerTest`, `logsNoEpochRenewalOnAFullDisk` and `batchesTheEpochRenewalsOfIdleShards` failed before.
`OldCopyTest.peerStoresDeferredEpochsOnceItHasSpace` covers the later write.

**Cost.** A node that restarts while its log has no space forgets the deferred renewals, so it does not recognize a peer's copy from that period.

**Limit.** Renewals stop or are deferred only below 10 MiB, once the log is in its last segment. `OldCopyTest.peerRecognizesACopyThatWasMadeWhileItsLogLackedSpace` is expected to fail.
