# L45: after a recovery, a request for a lost table deleted another table's item

**Found by** the model tester of the operator's tools (`operator/recovery_reuses_table_id`).

**Symptom.** A node with the map from before `cluster recover` deleted an item of a table that was created afterwards.

**Cause.** The new table had the lost table's id, and shards that were not reset accepted requests of the lost map.

**Fix.** Each generation of the metadata group has its own table ids. The command ends with `FenceShards`, after which every shard refuses
earlier maps, and so also the keys that the recovery revoked.

**Tests.** `LostHistoryTest.doesNotReuseTheIdOfALostTable`. `DisasterRecoveryTest` checks that the command fences, and `MapFenceTest` the fence's effect.

**Cost.** One entry on every shard per recovery.
