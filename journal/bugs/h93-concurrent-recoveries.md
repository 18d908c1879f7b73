# H93: two concurrent recoveries blocked each other

**Found by** a model tester of the fix for L66 (`concurrent_recover`).

**Symptom.** Two runs of `cluster recover`, started 0.5 s apart, both failed after 120 s, and no shard served until a third run.

**Cause.** Each run's order replaced the other's at the source replica.

**Fix.** A run with `--accept-data-loss` locks a file in the cluster's directory, and a second one fails at once.

**Test.** `DisasterRecoveryTest.refusesASecondRecoveryWhileTheFirstRuns` failed before.

**Cost.** The operator must stop a waiting run before repeating it with `--skip-token-wait`.
