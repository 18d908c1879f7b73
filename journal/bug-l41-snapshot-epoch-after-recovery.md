# L41: a snapshot epoch was reused after `cluster recover`

**Found by** the model tester of the operator's tools, as a lead (`operator/snapshot_epoch_after_recovery`), and confirmed in the simulator.

**Symptom.** A backup that outlives a recovery renews its lease, which creates its lost snapshot again with the same epoch and a later cut. Its
remaining pages then come from another state than its first ones. The lead's own suspicion, that the reused epoch loses its before-images, is
refuted: a range is discarded only within one generation of a shard's store, and every replica but the source gets a new one.

**Cause.** An epoch was the successor of the highest surviving one.

**Fix.** A reset data shard starts with an entry that closes its snapshot and sets the epoch to about four million times the generation. Reads of
an earlier epoch fail, and so does the backup.

**Test.** `LostHistoryTest.doesNotReuseTheEpochOfALostSnapshot` fails without the entry. A copy of the script with `--skip-token-wait` passes.

**Cost.** A cluster can have 511 recoveries instead of 32,767.
