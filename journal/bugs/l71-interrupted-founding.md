# L71: An interrupted `cluster found` could found the cluster again

**Found by** a review, as a lead. A test on real processes confirmed it.

**Symptom.** The command was interrupted in its last step, and the cluster served. When all nodes later started without their disks and
witnesses, `cluster start` or `cluster found` made them serve as an empty cluster.

**Cause.** The command recorded the founding only after the cluster could commit.

**Fix.** It records the founding of the data shards before it founds the metadata group. From then on it sends an order only to a node
whose data replicas are complete, and a repeated run fails if one waits for a founding.

**Test.** `ClusterFoundingTest.foundsNoShardTwiceAfterAnInterruptionOfTheLastStep` fails without the fix.

**Cost.** One `DescribeReplicas` before each order of the last step. Disks that are erased between the two steps need `cluster recover`.

**A gap of that fix,** found by its model tester (`recover_leaves_founding_pending`). A cluster that `cluster recover` had started could still be founded. That command now records the
founding before its first order, at the cost of one sync. `ClusterFoundingTest.foundsNothingAfterARecovery` failed before.
