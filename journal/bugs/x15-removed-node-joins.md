# X15: a node that was removed before it joined could join later

**Found by** the model tester of the operator's tools (`operator/removed_node_joins_later`).

**Symptom.** The node got the secrets and led shards. `cluster status` reported those shards as down, and the node could not be removed again.

**Cause.** The fix of H18 only dropped the node from `cluster.json`. The status asked only the nodes of that file.

**Fix.** `RemoveNode` carries the node's description, and the map records an unknown one as `REMOVED`. That replaces the check that it was stopped.
The status also asks the members that the map lists.

**Tests.** `NodeCommandsTest.removesANodeThatNeverJoined` and `reportsMemberThatTheClusterFileLacks`.

**Cost.** One map entry for each such node.
