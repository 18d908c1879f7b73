# H26: `/ready` and the majority check were wrong

**Found by.** Model testers: `leads/draining_voter_not_probed`, `leads/ready_without_moved_shard` and
`history/gateway_ready_without_leaders`.

**Symptom.** A node with a majority answered 503. A node without its replicas was ready, as was a gateway that reached no leader.

**Cause.** Only `ACTIVE` nodes were probed, readiness considered only existing replicas, and requests had no path through the third site.

**Fix.** `ShardRouter` also probes `DRAINING` and `DEAD` nodes. `NodeStatus` compares its replicas with the map. The gateway serves through
a [detour](bug-h31-failed-link.md).

**Test.** `ShardRouterTest.drainingVoterCountsForMajority`, `NodeTest.isNotReadyWithoutAnAssignedReplica` and `LinkFailureTest`, seen
failing without the fixes. Only its script covers the gateway itself. The three scripts pass. With the link to the leaders' site down, a
node with replicas serves but is not ready.

**Cost and limits.** A gateway that reaches another site is still ready while a shard has no leader at all.

The model tester of this fix found that the source of a move failed `/ready` between deleting its replica and the next map. Such a shard
no longer counts as missing (`PartialOutageTest`).
