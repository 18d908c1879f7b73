# Connections beyond the limit used up the descriptors of a node with many loops

**Found by** a model tester of the fixes (`excess_connections_exhaust_descriptors`, `excess_connections_stop_restart`).

**Symptom.** With an open-file limit of 4,096, a node with 48 loops and 4,000 idle connections exited with "Too many open files". So did one with 18 loops during a rebuild.

**Cause.** Each loop kept up to 64 connections beyond its limit for the status pages, and the budget of descriptors did not count them.

**Fix.** That reserve is an eighth of the loop's limit, from 2 to 64.

**Test.** `Http1Test.keepsFewConnectionsBeyondALowLimit` failed before.

**Scripts.** The first passed once, and once had no result within 110 s. The second does not end: the node runs and answers `/ready`, but `cluster start-node` waits for a `DescribeNode`, which a connection beyond the limit cannot send.

**Cost.** With a low limit, a flood of connections displaces a health check that has sent nothing sooner.
