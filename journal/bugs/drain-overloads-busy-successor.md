# A drain under heavy load overloaded a warm successor

**Found by** a rolling restart at 25,000 purchases/s on two cores per site; [rolling-restarts.md](../rolling-restarts.md#two-cores-per-site) has the runs.

**Symptom.** The successor refused requests in the 5 s after a handover, although it had warmed up.

**Cause.** A drain moved all leaders within 0.5 s. The warm-up omits Netty and the HTTP layer, so the successor's compilers still took half of a core for 3 s, while it had all leaders and half of the clients.

**Fix.** A loop that ran for over half of the time when its shutdown began hands its busy shards over in 8 s. The successor then compiles that code under a part of the load.
In two alternating pairs of new clusters, the drain caused 524 and 26 errors before, and none with the fix.

**Test.** `DrainUnderLoadTest.givesNoErrorWhileAWarmSuccessorCompilesTheRestOfItsCode` had 23,232 refusals without the fix. It models the compilation as twice the CPU cost. `handsOverWithinTwoSecondsAtALowLoad` guards the quick handover.

**Cost.** Such a drain takes 9 s instead of 2, with leaders in two sites meanwhile. That made about 17 hot purchases per second late, and [delays wide transactions](h3-errors-at-a-return.md).
