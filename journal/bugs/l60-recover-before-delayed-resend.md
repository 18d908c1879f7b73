# L60: `cluster recover` did not wait for a delayed resend

**Found by** a model tester of the operator's tools, as a lead. The simulator confirmed it; it was not reproduced on a cluster.

**Symptom.** A transaction whose ledger record was lost applied again on the shards that had kept its writes.

**Cause.** The wait of [L12](l12-trusted-old-disk.md) was the 635 s of a ledger record. A resend leaves within ten minutes, but a proxy can
delay it for as long as its signature is valid ([L34](l34-delayed-resend.md)).

**Fix.** The command waits for `TableDeletions.RESEND_WINDOW`, as `restore` does. No other command waits for tokens.

**Test.** The case of `LostHistoryTest.doesNotApplyAForgottenTokenAgainWithinTenMinutes` with a delay of 660 s fails without the fix.

**Cost.** Without `--skip-token-wait`, the lost shards stay down until every node has run for 22 minutes instead of 635 s.
