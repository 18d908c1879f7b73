# H88: `cluster start-node` waited five minutes for a node with a wrong clock

**Found by** a review, as a lead. A node that ran 400 s behind under libfaketime confirmed it.

**Symptom and cause.** The node refused the command's signature. The command took that for silence, and polled until its timeout.

**Fix.** It fails at once with the node's message, which has both times. The node keeps running.

**Test.** `DisasterRecoveryTest.reportsAtOnceThatAStartedNodeRefusesTheSignature` times out without the fix.

**Cost.** None.
