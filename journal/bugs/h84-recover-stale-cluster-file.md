# H84: `cluster recover` ignored nodes that were added or removed during its wait

**Found by** a review. It was not reproduced with a full wait.

**Symptom and cause.** The command read `cluster.json` once, so after 22 minutes it used an outdated list of nodes, and needed a second run.

**Fix.** That of [L66](l66-recover-stale-plan.md) reads the file for each plan. A change during the resets themselves can still need a second run.

**Test.** `DisasterRecoveryTest.readsTheClusterFileAgainAfterTheWait` fails without the fix.

**Cost.** None.
