# L37: a running backup cancelled valid transactions

**Found by.** A model tester of the operator's tools: `operator/backup_cancels_blind_writes`, after a lead from a review.

**Symptom.** Unconditional deletes of 20 items of 300 KB got `ValidationError`, only during a backup.

**Cause.** The old items that a vote reads for its before-images counted against the transaction's 4 MB.

**Fix.** They are counted apart, and need only room in the budget for large writes. If they exceed one load, the leader appends
their before-images in steps, and remembers each key until its next write or the next phase.

**Test.** `LargeItemTest.commitsBlindWritesOverLargeItemsWhileASnapshotIsOpen`, which fails without the fix.

**Cost.** During a backup, one transaction can log up to 40 MB of before-images.
