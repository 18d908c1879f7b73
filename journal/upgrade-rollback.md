# Rolling back an upgrade

**Problem.** After a return to copies, the cluster uses the terms and map versions of the abandoned upgrade again. Release 0.3.0 inferred from
terms, markers and an upgrade id which history a disk belonged to. Each inference had two executions that it could not tell apart, so it lost data
([L70](bugs/l70-node-of-abandoned-upgrade.md)) or stopped shards ([H17](bugs/h17-upgrade-after-rollback.md), [H86](bugs/h86-witness-of-added-node.md),
[H94](bugs/h94-copy-refuses-added-nodes.md)).

| option | result |
| --- | --- |
| Infer the rollback, as 0.3.0 did | Five tests were expected to fail. It needed two fields of the map, one of the handshake, a check of each frame, a file, and five fields of each witness record |
| The operator states it, and the cluster gets a new `cluster_id`, as in a restore of etcd | Chosen. Every release compares that id in its handshake, and names its marker and witness by it. The earlier release needs no change |
| A `previous_cluster_id` in `cluster.toml` | Earlier releases refuse unknown keys. The new id instead starts with the original one, which shows that a copy belongs to this cluster |
| An id that the operator chooses | A second rollback could reuse it. The suffix is random, and `wold rollback` refuses an id for which the node has a witness |

Release 0.3.0 binds a data directory to its id, so each host needs a command that rewrites `state/cluster-id`. A copy that is restored without a
rollback keeps its id, and the witness still proves it old ([L46](bugs/l46-copy-from-before-upgrade.md)).

**Limit.** Hosts that keep the previous `cluster.toml` are a separate cluster with the same access keys. The tools refuse to act while both answer,
but nothing stops a client that is sent there.

**Tests.** `UpgradeTest.upgradesRestoredCopiesOnlyAfterARollback` rolls back twice without markers, and `refusesANodeThatWasAddedBeforeARollback`
starts the added node with each id. `RollbackCommandTest` covers a deployed cluster. They replace the tests of the inference.

The script `upgrade_after_rollback` follows the earlier procedure, and now times out. A variant that runs the command, and also adds a node, passes on real processes
of 0.1.0, 0.2.0 and 0.3.0: the next upgrade has exactly the items of the earlier release.
