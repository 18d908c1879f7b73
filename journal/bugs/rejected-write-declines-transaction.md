# Another client's rejected write declined a small transaction as too large

**Found by** a model tester for the core (`rejected_write_declines_transaction`).

**Symptom.** A client kept trying to enlarge an item with nine indexes to 380 KB, and was always rejected. A third of another client's transactions of 1 MB on that item were declined as "larger than 4 MB".

**Cause.** The item's leader predicted the entries from the pending value. Their size counted against the limit, in the prediction and in the reports of the entries' participants.

**Fix.** If the pending value enlarges the entries by more than a small vote, which is at most 8 KB, the prediction uses the installed value.

**Rejected.** Waiting for the mark would delay a writer that is to be rejected at once.

**Test.** `FalseDeclineTest.declinesNoTransactionForTheSizeOfAPendingWrite` failed before. The script passes.

**Cost.** If such a pending write commits before the vote, the transaction needs a second attempt.

**Limit.** A pending value can still add those 8 KB to a transaction's size, and 64 KB in all. No test has shown it. [An outdated prediction](outdated-prediction-declines-transaction.md) had a similar effect.
