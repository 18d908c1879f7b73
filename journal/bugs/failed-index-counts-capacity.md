# `ConsumedCapacity` counted a failed index

**Found by** a model tester's randomized check, as a lead, and shown in the simulator.

**Symptom.** After an index was reported as `CREATION_FAILED`, a write's response still had units for it.

**Cause.** A gateway with an outdated catalog sends the entries of a dropped index. The shards discarded them, but measured them.

**Fix.** Such an entry has no units, and the response omits an index without units. A gateway of 0.4.0 can list it with 0 units.

**Test.** `FalseDeclineTest.chargesNoCapacityForAFailedIndex` failed before.

**Cost.** None.
