# H38: `cluster recover` needed a removed node

**Found by** the model tester of the replication fixes (`check-replication/recover_needs_removed_node`).

**Symptom.** A node was removed while site c was down, and the other sites then lost their disks. The command failed, also while that node ran.

**Cause.** The plan and the source needed every node of the surviving map, and took the new voters from it.

**Fix.** `remove-node` records a name in `cluster.json` only once the node holds no replica. The plan omits those nodes and gives their slots to others
of their site, also to nodes that the map never listed. The first map of the new generation has those changes, so peers refuse the removed node again.
The source skips such a node only while it is unreachable. A copy of the script with `--skip-token-wait` passes.

**Test.** `DisasterRecoveryTest.recoversFromASiteThatMissedARemoval`, whose earlier form was expected to fail at the plan.

**Cost.** None.
