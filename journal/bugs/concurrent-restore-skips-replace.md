# After two overlapping restores, the next `--replace` restored nothing

**Found by** a review, which suspected the first sequence. The second appeared while reading for its cause. A proxy before real nodes showed both, and a model tester of the operator's tools the first (`concurrent_restore_keeps_state`).

**Symptom.** A later `restore --replace` printed `Restored` with status 0, and replaced no table. Either of these preceded it:

1. One run was still reading its input when another published the tables and was interrupted. The first printed `Restored`, but recorded the completion without a table id, and kept the states.
2. One run was paused before it recorded its publication. Another completed that restore, and a third staged a new one. The delayed record then reached the new state table.

**Cause.** The record of a publication did not say to which state table it belonged.

**Fix.** Its value has that table's id, and a run accepts only the id from its own listing, or the constant that 0.4.0 wrote. A run also completes no publication of which a state table is newer than that listing. It fails without a change, and its repetition completes the restore.

**Test.** `RestoreInterruptionTest.completesNoRestoreWhoseStateWasCreatedSinceItsStart` and `ignoresADelayedPublicationRecordOfAnEarlierRestore` failed before.
The tester's script asserts that the slow run succeeds. Its copy repeats that run after a failure, and then makes the same check.

**Cost.** None.
