# H30: nodes never reconnected

**Found by.** A model tester of replication: `replication/changed_addresses_never_reconnect` and `replication/dead_node_never_rejoins`.

**Symptom.** No shard served after two sites had changed their addresses. A `DEAD` node whose seeds had been removed never rejoined.

**Cause.** The addresses of the stored map overrode the configured ones, and only `ACTIVE` nodes received gossip.

**Fix.** Dials alternate between the stored and the configured address until one completes a handshake, since either can be outdated. The
replicas of the metadata group announce the map to `DEAD` and `DRAINING` nodes in turn. A node also asks those replicas to record its new
address.

**Test.** `TcpNetworkTest.connectsIfEitherStoredOrConfiguredAddressIsCurrent` and
`ControllerTest.deadNodeWithEmptyDiskRejoinsAfterItsSeedsWereRemoved`, seen failing without the fixes. Both scripts pass.

**Cost and limits.** An outdated configured address can delay a reconnection by one dial, 0.8 s.
