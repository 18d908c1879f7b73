# H57: `cluster recover` reported success before it had finished

**Found by** a review of the fix of [L45](bug-l45-table-id-reuse.md).

**Symptom.** After an interruption between the resets and `FenceShards`, the next run found nothing to do, so intact shards kept accepting the lost maps.
The command also returned while a third replica was incomplete, so the loss of one more disk needed another recovery.

**Cause.** An empty plan ended the command, and it waited only for serving leaders.

**Fix.** The cluster's directory marks a recovery as pending until the shards are fenced and every voter is complete. Any later run completes it.

**Tests.** In `DisasterRecoveryTest`, `completesARecoveryThatWasInterruptedAfterItsResets` fails without the mark, and `returnsOnlyOnceEveryVoterIsComplete` without the wait.

**Cost.** The command also waits for the last snapshots, and fails if a voter does not answer for 30 s. The shards serve meanwhile.
