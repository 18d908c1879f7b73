# L61: after a rollback and a restore, a resend was confirmed although the backup lacked its write

**Found by** a model tester of the operator's tools, as a lead.

**Symptom.** All disks return to copies from before a backup. A transaction commits, its table is deleted, and the backup is restored with
`--skip-token-wait`. The transaction's resend was reported as committed, and the table lacked its item.

**Cause.** A write counts as backed up if its ledger record has a lower snapshot epoch than the backup. A rollback also returns the epoch to an earlier value.
Unlike [`cluster recover`](l41-snapshot-epoch-after-recovery.md), it starts no new generation.

**Fix.** A backup records its snapshot's random token. `restore` passes the epoch only if that token is the latest of every shard, and each has
released it without an abort. Otherwise it passes 0, and the resend of every earlier write gets status 500.

**Test.** `RestoreAfterRollbackTest` runs on real processes, and fails without the fix. `ReplayClusterTest` shows that the latest backup still confirms its writes.

**Cost.** A shard knows only its latest snapshot, and the token of several workers is a name that can be reused. So after `--skip-token-wait` with an older backup, or one
of several workers, the resend of a write that the backup has gets status 500 too. It still applies nothing. The manifests and `DescribeSnapshot` have one more member.

**Limit.** Not examined: a single `backup` command that keeps running through the rollback of all disks.
