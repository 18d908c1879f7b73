# A suspended gateway's write applied again after cluster time was set back

**Open. Found by** the simulator, with seed 20167548 on f458f3fc.

**Symptom.** A plain write applied at 15.4 s, and again at 25.7 s. That seed's ledger retains a record for 7 s.

**Cause.** A gateway sent the write at 14.1 s with the stamp 13,983 ms, and was then suspended for over 10 s. Nodes that restarted around that time continued from about 2,400 ms.
When the gateway resumed and retransmitted, their cluster time had reached its stamp again, so the request did not count as stale. Why `ClusterClock.canMeasureAge` accepted it is not established.

The simulated call has no signed date, so the date floor did not apply. No real process has shown it.

**Not attempted.** No fix has been tried.

**Test.** `OpenSeedTest` is expected to fail.
