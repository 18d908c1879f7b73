# A failing restore deleted another run's record of publication

**Found by** a model tester of the operator's tools (`concurrent_restore_erases_publication`). 0.4.0 has it too.

**Symptom.** A slow run failed with `already exists` after another had published the table and was killed. The repeated command restored again, and reverted the writes since. The slow run could also delete the staged tables of a later restore.

**Cause.** A run that found an unexpected target after it had created its tables deleted every state and staging table of that name.

**Fix.** It deletes only a staging table that it has created, and the state only if that was its first staging table and is unpublished. The error names the other run.

**Test.** `RestoreInterruptionTest.keepsTheStateOfOtherRunsIfItsTargetWasReplaced` failed before. `leavesNoStateIfAnotherRunHasCompletedBeforeItsFirstChange` checks the deletion that remains.

**Cost.** None.
