# With many shards on a loop, idle streams lagged

**Found by** a model reader of the manual, on real processes (`idle_resolved_timestamp_lags`). 0.4.0 has it too.

**Symptom.** With 1,024 shards on one loop, an idle cluster's resolved timestamp lagged by 3.3 s. The manual promises 1.5 s.

**Cause.** A loop logged at most 512 idle clock entries a second.

**Fix.** That limit is deleted. It had protected the simulator's small write buffer in `SparseScanTest`, which passes without it.

**Test.** `IdleTimestampTest` failed before.

**Cost.** One entry a second for each idle shard, also beyond 512 shards per loop.
