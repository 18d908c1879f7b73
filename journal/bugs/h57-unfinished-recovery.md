# H57: `cluster recover` reported success before it had finished

**Found by** a review of the fix of [L45](l45-table-id-reuse.md).

**Symptom.** After an interruption between the resets and `FenceShards`, the next run found nothing to do, so intact shards kept accepting the lost maps.
The command also returned while a third replica was incomplete, so the loss of one more disk needed another recovery.

**Cause.** An empty plan ended the command, and it waited only for serving leaders.

**Fix.** The cluster's directory marks a recovery as pending until the shards are fenced and every voter is complete. Any later run completes it.

**Tests.** In `DisasterRecoveryTest`, `completesARecoveryThatWasInterruptedAfterItsResets` fails without the mark, and `returnsOnlyOnceEveryVoterIsComplete` without the wait.

**Cost.** The command also waits for the last snapshots, and fails if a voter does not answer for 30 s. The shards serve meanwhile.

## A refused recovery counted as interrupted

**Found by** the model tester of the fix: `refused_recovery_reported_as_reset`, which now passes. The mark precedes the first order, so it also remained after a refusal.

**Fix.** The mark holds the generation of its first run, and is deleted if every node answers with a lower one. `requiresNoCompletionOfARecoveryThatResetNoShard` failed before.
A review also found that a stat error of `recovery-generation` counted as generation 0; `ClusterDirectoryTest` failed before.

**Cost.** One more request to every node while a mark exists.
