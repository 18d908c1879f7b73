# H34: `cluster start` ends a long conversion

**Found by** the model tester of the operator's tools (`operator/cluster_start_kills_conversion`).

**Symptom.** With one node's conversion from 0.1.0 paused for 310 s, the command failed and killed all three nodes.

**Cause.** `LocalCluster` waits five minutes, whatever the nodes' progress, and then kills those that it started.

**Fix.** The timeout starts when every node listens, which it does after the conversion and the log replay. A node's exit still ends the wait.

**Test.** `SlowStartTest`.

**Cost.** The command waits until it is interrupted for a node that stays paused before it listens.
