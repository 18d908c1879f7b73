# Late probes could override a correct clock

**Found by** a model tester of the fixes, by reading, and shown in a unit test.

**Symptom.** A probe that was 1.6 s late gave a wall reading that was as much too low. With such readings of both other sites, a leader would replace its correct time in records and table events.

**Cause.** A reading ignored its probe's delay, which can be 2 s, while a leader trusts its clock only within 1 s of the median.

**Fix.** A probe bounds the sender's clock between its stamp and that stamp plus the delay in cluster time. The reading is the value in that range nearest to the receiver's clock. Adding the whole delay was rejected: after a restart it includes the lag of the sender's cluster time.

**Test.** `FailureDetectorTest.addsTheDelayOfAProbeToItsWallReading` failed before.

**Cost.** A clock that is ahead by less than the probes' delay counts as correct.
