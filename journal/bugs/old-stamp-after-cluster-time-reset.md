# A suspended gateway's write applied again after cluster time was set back

**Found by** the simulator, with seed 20167548 on f458f3fc.

**Symptom.** A plain write applied at 15.4 s, and again at 25.7 s. That seed's ledger retains a record for 7 s.

**Cause.** The only synchronized processes were suspended for 10.5 s, one of them with the write and its stamp of 14,178 ms. The others had just restarted, and lacked the metadata group.
They counted from about 2,400 ms, applied a copy of the write, and discarded its record. At the resume they had reached 13,700 ms, so no clock showed the suspension.
They then took earlier stamps for stale, but the resumed node did not, and it became the shard's leader within a second.

A client cannot send the simulated call, which has no signed date. With a date, and a suspension of 23 minutes, the test below applied the write once even without the fix.

**Fix.** A shard's clock stands still until its leader's cluster time is synchronized. A ledger therefore ages only by time that descends from the metadata group's.

**Rejected.**
- Sending the earliest valid stamp in pings. It races with the election, and a restart loses it.
- Refusing earlier stamps after `RollbackDetector` has noticed the suspension. It cannot notice one during which all peers have restarted.
- Signing the simulator's calls. The seeds would no longer test the stamps alone.

**Left to the signed date.** Another suspended machine can synchronize the restarted nodes with a time that lags (`SuspensionTest.appliesRequestOnceIfBothSuspensionsAreEquallyLong`).

**Test.** `SuspensionTest.appliesRequestOnceIfTheResumedGatewaySucceedsUnsynchronizedLeaders` applies a transaction and a plain write twice without the fix. It replaces `OpenSeedTest`, which ran the seed as an expected failure.

**Cost.** After a restart of all reachable nodes, no record expires until the metadata group has a leader. The nodes are not ready then, but they serve.
If that lasts until a ledger is full, it refuses writes until its records have aged after the group's return.
