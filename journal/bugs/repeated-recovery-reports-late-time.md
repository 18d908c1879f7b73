# A repeated recovery printed a time that followed the lost commits

**Found by** a model tester of the fixes. The time is new in this release.

**Symptom.** After an interrupted `cluster recover`, the second run said to reconcile the commits since a time that all 75 lost ones preceded.

**Cause.** The time came from the shards of the second plan only.

**Fix.** No time is printed if a recovery that has not ended has reset a data shard. The first version compared only the generations of the sources, which a second tester found equal after another interruption.

**Test.** `LostHistoryTest.reportsNoTimeAfterAnInterruptedRecovery` and `reportsNoTimeInARecoveryAfterAResetOfAllShards`.

**Cost.** None: the interrupted run has printed its own time.
