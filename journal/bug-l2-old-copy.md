# An old copy and an empty disk outvote the third site (partly fixed)

**Found by.** A review. A model tester of replication, on real processes: `replication/known_l2_old_copy_and_empty_disk`.

**Symptom.** The shards serve without the commits of the two sites that lost state.

**Cause.** A copy that includes the witness counts as complete.

**Fix.** A replica whose log grows increments its disk epoch (L20) every 5 s, and the other members store it. The third site now
recognizes any copy that was made over 5 s before it went away, if the shard had writes since.

**Attempts and limits.** The script makes its copy later than that, and still shows the bug. Two executions are indistinguishable:
(1) c stops, a reboots, b loses its disk; (2) c stops, a is copied, a and b commit, a reboots on the copy, b loses its disk. All
three nodes start with the same bytes, and the first must serve. Counting a rebooted replica as incomplete whenever another is
empty closed this case, but failed `lossOfOneSiteHealsAfterEveryMachineRebooted`, `RandomScheduleTest` and six more tests, because
a returning disk then heals nothing. It would also miss two old copies.

**Test.** `OldCopyTest.peerRecognizesACopyFromBeforeItsOwnAbsence`; `oldCopyWithItsWitnessAndAnEmptyDiskElectNoLeader` is expected
to fail.

The model tester of this fix lost commits with a 30 s older copy of an idle shard, whose epoch is never renewed. No fix was tried, and
`peerRecognizesACopyOfAnIdleShard` is expected to fail.

**Cost.** Per replica with writes, one message to each member and one log record on each, every 5 s.
