# H54: a memory budget stayed charged in the simulator

**Found by** the simulator, with seeds 2,017,991 and 2,028,989 on commit 190f3ea.

**Symptom.** A budget was still charged 60 s after the last request.

**Cause.** The simulator's, not a leak. Its audit waits until every budget is empty at once. It draws an interval between expiry passes of as little as 50 ms,
which is below a pass's duration, so some page was always awaiting its confirmation. No charge was older than 101 ms.

**Fix.** `ExpiryWorkload` disables expiry before the audit, after all faults and requests have ended. The check is unchanged. With that patch, both seeds pass on 190f3ea.

**Test.** `ExpiryWorkloadTest` fails without it.

**Cost.** None in the product. Expiry no longer runs during the audit.
