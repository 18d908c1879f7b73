# H87: a leader change failed `/ready` on all nodes

**Found by** a model tester of clients (`restart_empties_load_balancer`). Release 0.2.0 has it too.

**Symptom.** While a restarted node took its leaders back, every node failed `/ready` for about 1.1 s. HAProxy then had no server, and answered with 503 while the cluster served.

**Cause.** Any waiting replica failed `/ready`, and all replicas of a shard wait during its transfer or election.

**Fix.** `/ready` ignores a current replica for 3 s after it has lost a leader. `cluster status` still lists it.

**Tests.** `ReadinessTest.nodeServesClientsWhileLeadersFailOverAndReturn` fails without those 3 s. `nodeServesNoClientsIfAnElectionDoesNotEnd` checks their end.

**Cost.** `/ready` shows an election that cannot end 3 s later, unless the node is cut off.
