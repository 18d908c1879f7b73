# A resumed restore reported success for a table that `cluster recover` had partly emptied

**Found by** a model tester of the operator's tools (`resumed_restore_ignores_recovery`). 0.4.0 has it too.

**Symptom.** A run was killed at its publication, and a recovery then lost a quarter of the items. The repeated command printed `Restored`, with status 0.

**Cause.** Only the memory of the publishing run had the generation in which it had counted the items.

**Fix.** The record of the publication has that generation, and every path to the result line compares it.

**Test.** `RestoreInterruptionTest.failsToResumeAfterARecoveryThatFollowedThePublication` failed before.

**Cost.** The record keeps its first generation. If a recovery lies between two attempts to publish, and the second is interrupted after it succeeded, the resumption fails although the tables are whole. A record of 0.4.0 has no generation, and is not checked.
