# L41: a snapshot epoch was reused after `cluster recover`

**Found by** the model tester of the operator's tools, as a lead (`operator/snapshot_epoch_after_recovery`). A second one confirmed it on
real processes (`operator/backup_reads_obsolete_disk`).

**Symptom.** A successful backup had stale rows from an obsolete disk, on which a lost snapshot of the same epoch was open.
A backup that outlives a recovery renews its lease, which creates its lost snapshot again with the same epoch and a later cut. Its
remaining pages then come from another state than its first ones. The lead's own suspicion, that the reused epoch loses its before-images, is
refuted: a range is discarded only within one generation of a shard's store, and every replica but the source gets a new one.

**Cause.** An epoch was the successor of the highest surviving one.

**Fix.** A reset data shard starts with an entry that closes its snapshot and sets the epoch to about four million times the generation. Reads of
an earlier epoch fail, and so does the backup. An obsolete replica answers no snapshot request.

**Test.** `LostHistoryTest.doesNotReuseTheEpochOfALostSnapshot` and `obsoleteDiskServesNoSnapshot` fail without the fix. Copies of both scripts
with `--skip-token-wait` pass.

**Cost.** A cluster can have 511 recoveries instead of 32,767.
