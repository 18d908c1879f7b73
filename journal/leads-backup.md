# Leads on backups

The review's list of leads has none on backups. These are from the list of known bugs and from model testers.

| lead | verdict |
| --- | --- |
| `restore` does not notice that its target was recreated | Confirmed and fixed. The target now appears last ([L7](bugs/l7-incomplete-table-answers.md)), and its staging table is identified ([L48](bugs/l48-recreated-staging-table.md)) |
| Workers with different leases renew too late | Confirmed, and fixed with [H16](bugs/h16-backup-hangs-or-fails.md). `operator/backup_workers_different_leases` passes |
| An open backup makes blind writes count their old items | Confirmed, and fixed as [L37](bugs/l37-backup-cancels-blind-writes.md). `operator/backup_cancels_blind_writes` passes |
| An epoch that is reused after `cluster recover` lies in a discarded range | Refuted, but the reuse caused [L41](bugs/l41-snapshot-epoch-after-recovery.md). `backup_spans_recovery` passes, as a copy with `--skip-token-wait` |
| A refused restore leaves its `.restoring` tables | True, and intended, so that a table that an application creates meanwhile does not discard the loaded items. The error names both ways to continue, and the application's table is unchanged (`RestoreInterruptionTest.leavesATableThatWasCreatedDuringTheRestoreUnchanged`) |
| A restore that resumes after `cluster recover` reports a duplicate key | Confirmed by reading: a recovery can keep a batch's items and lose its marker. The error now names that cause and the remedy. The opposite loss would have published an incomplete table, which the count of L48 prevents |

**Cost.** See each bug's file.
