# A recovery printed no time to reconcile from, although one was known

**Found by** a model tester of the fixes.

**Symptom.** The command printed no time if a survivor had restarted before its first checkpoint, or after any earlier recovery.

**Cause.** The time came from the applied state alone, and a restarted replica applies nothing without a leader. The [check for an interrupted run](repeated-recovery-reports-late-time.md) could not tell a completed one from it.

**Fix.** The scan also reads the clock entries of the log through the position that the node's witness proves committed. Later entries prove nothing, since a deposed leader still logs its clock.
The command's directory says through which generation the recoveries have ended.

**Tests.** `LostHistoryTest.reportsATimeIfTheSurvivorHasRestarted` and `reportsATimeAfterACompletedRecovery` failed before. `reportsNoTimeFromTheUncommittedEntriesOfARestartedLeader` fails if the scan reads the whole log.

**Cost.** None.
