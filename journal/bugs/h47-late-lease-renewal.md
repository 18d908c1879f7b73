# H47: a backup renewed its lease only after DescribeSnapshot

**Found by** a review.

**Symptom.** While that call was unanswered, nothing renewed the lease, so the snapshot could end.

**Cause.** The renewal interval came from the call's response.

**Fix.** Renewals start at once, at the pace of the worker's own lease, and become faster if the snapshot's lease is shorter.

**Test.** `BackupValidityTest.renewsTheLeaseWhileItsDescriptionIsUnanswered` fails without the fix.

**Cost.** None.
