# L51: a write succeeded on a table that a recovery had lost

**Found by** following a lead from [L45](l45-table-id-reuse.md), with a copy of `operator/recovery_reuses_table_id` that adds `--skip-token-wait` and sends 16 puts.

**Symptom.** A node returned with its disk from before the recovery, and confirmed all 16. The table did not exist.

**Cause.** The shards refused the lost map. The gateway then resent the request, with the lost table's id, under the recovered map's version. No shard had dropped that id.

**Fix.** A request never takes the version of a later generation than the one in which it looked up its tables. All 16 end with `ResourceNotFoundException`.

**Test.** `LostHistoryTest.refusesARequestThatWasBoundToALostTable` failed before, for a put, a delete and a read.

**Cost.** The requests that are in flight when a node learns of a recovery can end with 503.
