# H38: `cluster recover` needs a removed node

**Found by** the model tester of the replication fixes (`check-replication/recover_needs_removed_node`). **Open.** No fix was attempted.

**Symptom.** A node was removed while site c was down, and the other sites then lost their disks. The command failed, also while that node ran.

**Cause.** `ResetPlan` needs every node of the surviving map, but `DisasterRecovery` calls only those of `cluster.json`.

**Test.** `DisasterRecoveryTest.plansARecoveryFromASiteThatMissedARemoval` is expected to fail.
