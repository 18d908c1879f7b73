# A deposed leader's prediction declined a transaction as too large

**Found by** a review, as a lead, and shown in the simulator.

**Symptom.** A transaction of 600 KB was cancelled as larger than 4 MB. A deposed leader had predicted 3.7 MB of index entries for an item that had since shrunk.

**Cause.** The participant that exceeded the limit voted no without an evaluation. If it also held that item, nobody validated the prediction.

**Fix.** It first evaluates its actions that have predicted entries. If one is outdated, or fails its condition, the vote abandons the attempt.

**Failed attempt.** Confirming the sizes of every later attempt's large entries adds round trips. They could outlast the hold of another predicted item, and so starve the transaction. That change was discarded without a run.

**Test.** `FalseDeclineTest.ignoresThePredictionOfADeposedLeader` failed before.

**Cost.** One evaluation before such a decline.

**Limit.** An item that another transaction has marked at that moment is not validated. No test has shown a decline from that.
