# `cluster recover` failed if a node was added meanwhile

**Found by** a model tester (core), once, as a lead: the command exited with status 1 while nodes were added and removed, although every shard served. The run's records were not kept, so this cause is the likely one.

**Symptom.** "the recovery is incomplete, because a node does not answer", although every node of the cluster answered. A repetition completed.

**Cause.** The final waits asked only the nodes that the cluster file listed when the plan was made. A later node that became a voter seemed silent. By the code, one that became a leader would have made its shard seem leaderless for 24 hours.

**Fix.** Each poll of those waits reads the cluster file again.

**Test.** `DisasterRecoveryTest.completesARecoveryDuringWhichANodeWasReplaced`, on real processes, failed with that message without the fix.

**Cost.** Each such poll opens new connections.
