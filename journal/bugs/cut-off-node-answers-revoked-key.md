# X2: a node that was cut off reported to a revoked key

**Found by** a review of [the first fix](x2-revoked-keys.md), which left it as a limit.

**Symptom.** The key got the topology, the encryption state, the ids of all keys, and the keys of contended items.

**Cause.** Reports must work without a majority, so they trusted the cached map. Such a node cannot know of a revocation.

**Fix.** `KeyFence` guards every report and every step of a recovery. It needs a read of the current map, or the signature of the [recovery authority](x13-revoked-key-resets-shards.md), which is no cluster state.
`ScanAttempts` had that rule for itself. The tools sign whenever that key is beside `cluster.json`, so an operator's status waits for no other node. A local cluster without TLS creates an authority at its start.
`cluster recover` fails at a node that does not trust it; it would otherwise have called that node lost.

| rejected | reason |
| --- | --- |
| A lease on the cached map | It depends on clocks, and still leaks for its duration |
| A revocation that waits for every node | No key could be revoked during an outage |
| A reduced report for everybody | `/ready` and `/metrics` are that already |

**Tests.** `OperationFenceTest.refusesARevokedKey` now exempts only `ResetShards`, which always needs a signature. It and `RecoveryAuthorizationTest.reportsToAnUnconfirmedKeyOnlyWithTheSignatureOfTheAuthority` failed before.

**Cost.** A monitoring key costs each node one strong read per report, and gets status 503 from a node without a majority.

**Limit.** A node that has never had a map answers the first key, as founding requires. It knows only its configuration.
