# X13: a revoked key could reset shards 

**Found by** a review of the fix of [X2](x2-revoked-keys.md), and confirmed in the simulator.

**Cause.** `ResetShards` checked only the cached map. A site that was away during a revocation is also the one whose replicas survive.

**Fix.** Each order carries a signature of the certificate authority's key, or of an authority whose certificate the operator has put beside `cluster.toml`.
Neither is cluster state, so no lost disk can change who holds it. The signature covers the orders, the kept keys and the requester's key id.
The witnesses' revocation lists, their queries and their tests are deleted. Witness files of 0.3.0 still open.

**Tests.** `DisasterRecoveryTest.refusesTheOrdersOfAKeyWhoseRevocationIsLostWithTheWitnesses` was expected to fail in the simulator, and now runs on real processes.
No record of the revocation survives in it, so it includes the cases of a kill and of an added node. `RecoverySignatureTest` covers a foreign authority.

**Cost.** `--keep-key` is unchecked.

## Earlier fixes, which checked the access key

The tests and gaps below describe release 0.3.0.

**First fix.** An order for a data shard waits for a strong read of the map, so `cluster recover` resets the metadata group first. The source of any order also
waits until it has the newest map that a member of the shard reports. The key must be in that map.

**Second fix.** The witnesses usually outlive the data disks. Each now records the last 1,024 revocations of admin keys, and the source refuses a key that
a member has seen revoked after the source's map. `LostHistoryTest.refusesTheOrdersOfAKeyWhoseRevocationIsLost` was expected to fail before.
If every surviving admin key was revoked, the operator must first delete the witnesses.

**What cannot be fixed.** If no disk or witness has the revocation, the survivors equal those of an execution without it, in which
that key must be able to recover the cluster. `refusesTheOrdersOfAKeyWhoseRevocationIsLostWithTheWitnesses` is expected to fail.

**`FoundShards` is refuted.** A revocation stores a map, and a node with a stored map ignores the call. A node without one accepts only the first key, and
only if its witness is empty or a peer has no map either. The call then founds only a shard whose members are all empty, have no witness, and
have heard of no map, which is the state of a new cluster.

**Test.** `LostHistoryTest.refusesTheOrdersOfARevokedKeyThatTheSourceHasCached` fails without the fix.

**Cost.** One read of the map per request.

## Gaps of the second fix

**Found by** the model tester of that fix.

| gap | fix | test |
| --- | --- | --- |
| Only the members' witnesses were asked (`witnessed_revocation_is_ignored`) | The source of the metadata order asks every storage node of its map | `LostHistoryTest.refusesTheOrdersOfAKeyWhoseRevocationOnlyNodesWithoutAMetadataReplicaWitnessed` failed before |
| `--keep-key` revived a key with a witnessed revocation | The query names every key of the new map | `refusesToKeepAKeyWhoseRevocationIsWitnessed` failed before |
| A kill within 0.5 s lost the record (`check_revoked_recovery`) | A revocation wakes the witness's thread, which syncs it | `WitnessFileTest.storesARevocationBeforeTheIntervalEnds` fails without the wake-up or the sync |

Both scripts pass. The revocation's response does not wait for that sync, so the last gap is narrowed to one write, and not closed.
`refusesTheOrdersOfAKeyThatWasRevokedDirectlyBeforeAKill` is expected to fail; it models a witness file whose write takes 1 s.

**Cost.** A reset of the metadata group needs a path from its source to every storage node. Each node syncs its witness once per revoked admin key.

**Open.** A node that was added while the surviving site was down is not asked (`added_node_witness_is_ignored`, by the model tester of these repairs). Only the order names
such a node, and the holder of a revoked key can omit it, so asking it was rejected on paper. `refusesTheOrdersOfAKeyWhoseRevocationOnlyAnAddedNodeWitnessed` is expected to fail.

That tester also had a valid key refused because its id had been revoked before (`reissued_key_blocks_recovery`). The witness now hashes the secret too.
`AccessKeyTest` failed before, and the script passes.
