# H34: `cluster start` ends a long conversion

**Found by** the model tester of the operator's tools (`operator/cluster_start_kills_conversion`). **Open.** No fix was attempted.

**Symptom.** With one node's conversion from 0.1.0 paused for 310 s, the command failed and killed all three nodes.

**Cause.** `LocalCluster` waits five minutes, whatever the nodes' progress, and then kills those that it started.

**Test.** None. The timeout is a constant on the real clock, so a test would take over five minutes.
