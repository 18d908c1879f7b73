# L5: a node suspended before its first peer message stamped old requests as new

**Found** earlier, and documented as a limit of 0.2.0. The model tester for the commit protocol showed it on real processes.

**Symptom.** TCP retransmitted a request to the resumed node after its token had expired, and it applied twice (`commit/l5_suspended_start`).

**Cause.** `ArrivalClock` ignored the first jump of cluster time, so no connection was closed.

**Fix.** The [connection stamps](l15-stale-stamps.md) have no exception for a start. A stamp advances at most twice as fast as the
monotonic clock, so any jump of over 4 s closes the connection. That includes time learned in many small steps from queued pings, which
the old comparison of two ticks missed.

**Test.** `ArrivalStampTest.closesConnectionAfterSuspension`. Its case with small steps fails without the rate limit. The deleted
`SuspensionGuardTest` asserted the opposite of its other case: that the first jump leaves a connection open.

**Script.** It passes: the connection is closed, and the account is charged once.

**Cost.** A connection opened before a restarted node has cluster time is closed once.
