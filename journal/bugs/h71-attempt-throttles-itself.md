# H71: a transaction was throttled by its own memory, at every resend

**Found by** the simulator, in about 1 of 1,000 seeds, once its last writes [resent their tokens](h70-liveness-check-conflicts.md).

**Cause.** After a size report, the coordinator admits the attempt again. That check counted the attempt's own operations, which can fill a simulated budget of 4 KB.
By the code, one transaction cannot fill the smallest real budget, 6 MiB.

**Fix.** The check omits the attempt's own charge.

**Test.** `LivenessCheckTest.commitsATransactionWhoseOperationsAloneFillTheWriteBudget` fails without the fix.

**Cost.** None. An attempt exceeds the budget by no more than before.
