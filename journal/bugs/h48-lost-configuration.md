# H48: a recovery waited for a configuration that no disk held

**Found by** `ReplicaModel`, after it was extended to moves and resets.

**Symptom.** A shard stayed at `LOST_DISKS` although only one of its voters had an empty disk. In the model, a reset was refused too.

**Cause.** A recovering replica kept the newest configuration of any earlier reply. If that one was uncommitted and its holder then lost its disk,
the replica went on counting an empty learner as a voter.

**Fix.** A replica that finds the quorum lost starts its queries again once neither its own log nor any current reply has that configuration.

**Test.** `LostDisksTest.rebootedReplicaForgetsAnUncommittedConfigurationThatOnlyLostDisksHeld` fails without the fix.

**Cost.** One more round of queries in that case.
