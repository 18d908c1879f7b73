# H85: One node with a wrong clock made the operator's commands fail

**Found by** a model tester of the operator's tools, on real processes.

**Symptom.** With one node's clock six minutes ahead, `backup`, `restore`, `key revoke` and `cluster remove-node` exited with 1, although the cluster served.

**Cause.** `AdminClient` took that node's refusal of the signature's date as final.

**Fix.** That refusal is retryable, so the request goes to another node.

**Test.** `BackupValidityTest.retriesARequestThatANodeWithAWrongClockRefuses` fails without the fix.

**Cost.** `cluster found` and `cluster recover`, which need every node, treat such a node as one that does not answer. `cluster status` shows the reason.
