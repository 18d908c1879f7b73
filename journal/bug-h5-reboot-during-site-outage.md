# H5: a reboot or suspension during a site outage stops shards

**Found by** a review of the guarantees, which state this limit. **Open.** No fix was attempted.

**Reproduced** in the simulator. Site a is cut off, and a machine of site b loses power or is suspended for 5 s. A transaction on its shards does not
commit in the next 60 s. It commits once, when site a returns. A peer's clock jump was not simulated.

**Cause.** The wait is deliberate. A rebooted node cannot tell its disk from an older copy, and a suspended one cannot tell itself from a restored memory
snapshot. If it voted, and were such a copy, the two sites would elect a leader without the commits that only the absent site still has.
Ending the wait safely needs evidence that a restore does not roll back, which a node does not have.

**Tests.** `DegradedMajorityTest.commitsAfterRebootDuringSiteOutage` and `commitsAfterSuspensionDuringSiteOutage` are expected to fail.
Their controls restart or pause only the process, and pass.
