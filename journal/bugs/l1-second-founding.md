# Empty founders founded the cluster again

**Found by.** A review. A model tester of replication, on real processes: `replication/known_l1_all_disks_and_witnesses_lost`,
`replication/moved_shard_founded_again`.

**Symptom.** Nodes without disks and witnesses served empty shards, even shards that were intact on other nodes.

**Cause.** Members that all reported term 0 concluded that the shard was new.

**Fix.** They wait with the reason `FOUNDING` for `FoundShards`, which `cluster found`, `cluster start` and `demo` send only while
the cluster's directory has the file `founding-pending`. A node with a stored map ignores the order. After a loss of all disks,
`cluster recover` starts a new generation. Both scripts pass.

**Attempts and limits.** A server option was rejected, because it would stay in a service file.

**Test.** `LostDisksTest.emptyDisksWithoutWitnessesDoNotFoundTheShardAgain` and `emptyFoundersDoNotFoundAShardThatHasMoved`;
`DisasterRecoveryTest`. The simulator now also deletes the witnesses of unmounted disks, and fails at seed 4 without the fix.

**Cost.** One more command in a deployment, and the metadata group elects its first leader after the data shards.
