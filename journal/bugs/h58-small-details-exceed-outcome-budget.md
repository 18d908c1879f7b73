# H58: cancellations with many small items ignored the outcome budget

**Found by** a model tester of the core (`core/small_items_bypass_outcome_budget`).

**Symptom.** 43,000 cancelled transactions, each returning 100 items of 245 bytes, stored 1.1 GiB against a budget of 614 MiB, and filled every disk.

**Cause.** The check exempted each item of up to 256 bytes, but the ledger spills by the size of the whole outcome. Validation messages were never checked.

**Fix.** A vote's item or message of any size needs free budget. Larger items leave the last sixteenth free, so they alone never throttle small ones.
The coordinator cannot shorten the outcome instead, because its successor must derive the same one from the votes.

**Test.** Both cases of `LargeOutcomeTest.keepsCancellationsWithManySmallDetailsWithinTheBudget` fail without the fix. The script passes.

**Cost.** Items of 257 bytes to 4 KiB get 6% less budget. With a full budget, a failed action that has an item or message gets `ThrottlingError`.
Reason codes, about 1 KB for 100 failed actions, are recorded regardless; the ledger's memory bounds their number.
