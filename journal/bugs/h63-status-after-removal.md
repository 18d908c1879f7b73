# H63: `cluster status` reported a removed node as degraded

**Found by** a model tester of the operator's tools (`operator/status_degraded_after_removal`).

**Cause.** It counted every node of its copy of the cluster file, so a monitoring host got exit status 3 for good.

**Fix.** A node that the cluster map lists as removed is still shown, but no longer counts.

**Test.** `NodeResponseTest.ignoresARemovedNodeOfAnOutdatedClusterFile` fails without the fix. The script passes.

**Cost.** None.
