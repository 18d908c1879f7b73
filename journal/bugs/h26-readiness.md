# H26: `/ready` and the majority check were wrong

**Found by.** Model testers: `leads/draining_voter_not_probed`, `leads/ready_without_moved_shard` and
`history/gateway_ready_without_leaders`.

**Symptom.** A node with a majority answered 503. A node without its replicas was ready, as was a gateway that reached no leader.

**Cause.** Only `ACTIVE` nodes were probed, readiness considered only existing replicas, and requests had no path through the third site.

**Fix.** `ShardRouter` also probes `DRAINING` and `DEAD` nodes. `NodeStatus` compares its replicas with the map. The gateway serves through
a [detour](h31-failed-link.md).

**Test.** `ShardRouterTest.drainingVoterCountsForMajority`, `NodeTest.isNotReadyWithoutAnAssignedReplica` and `LinkFailureTest`, seen
failing without the fixes. Only its script covers the gateway itself. The three scripts pass. With the link to the leaders' site down, a
node with replicas serves but is not ready.

**Gateways and blocked disks.** A gateway that reached another site stayed ready while no shard had a leader. `LeaderProbe` now looks up 16 fixed
tokens every 2 s, and `/ready` fails once a quarter of them has failed twice in a row. Failing it for any one shard was rejected: every gateway would
leave the load balancer, and the outage of one shard would stop all. `cluster status` reports each such shard. A node is also not ready while a disk operation
has blocked for over 5 s. Both tests of `ReadinessTest` were seen failing without their condition. The cost is eight lookups a second for each gateway.

The model tester of this fix found that the source of a move failed `/ready` between deleting its replica and the next map. Such a shard
no longer counts as missing (`PartialOutageTest`).
