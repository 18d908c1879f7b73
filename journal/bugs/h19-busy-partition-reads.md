# H19: pages of a busy partition starved, and a Scan never ended

- **Found by** the model testers of the commit protocol, of histories and of the leads (`commit/query_starvation`,
  `history/scan_never_ends`, `leads/queue_head_query_starves`).
- **Cause.** A page needed a moment without a write mark on its first row, and ended before any later one. Overlapping appends or
  deletes always leave a mark at that end of the partition.
- **Rejected.** Waiting for the present marks and ignoring later ones: a later transaction can precede an awaited one on another shard.
  Two passes, as for keys: any plain write fails them.
- **Fix.** A page ignores undisclosed votes, whose attempts have not taken effect. For the others it waits until their coordinators hold all
  votes, while new votes get no tentative report. It is then evaluated, and takes the pending values of the attempts that commit.
  A Scan page that starts in a shard's last partition and reaches its growing end has the partition's highest possible key as
  `LastEvaluatedKey`. The fault runner took such a page to cover the rest of the table, and now ends it with the partition.
- **Failed attempt.** At first the Scan still followed a partition in the middle of a shard, because its short page was read again in rounds.
  A nonempty page of a shard with marks is now returned at once.
- **Test.** All five cases of `BusyRangeReadTest` fail with the old reader. The three scripts pass.
- **Cost.** A page that covers a disclosed mark reads its rows twice, and waits for that transaction, where a Scan page ended early.
- **Limit.** With `leader_sites = 2` a coordinator's answer can take longer than a new vote needs to commit, so such pages still starved until [H8](h8-reads-starve.md) was fixed.

The model tester of this fix found that boto3 cannot decode the highest number, which has 126 digits. A numeric `LastEvaluatedKey` is now the limit
of the smallest common type that holds the last row's key (`PartitionEndTest`).

A Scan of a small table ended its first page at a row that was written but not yet applied. Only a page that starts in the growing partition
ends there now. That was found through an intermittent failure of `BackupValidityTest`, but was not its cause: it recurred, with first pages that differed
only after their items. That test now compares the items of all pages.

Release 0.4.0 deleted the artificial key and `PartitionEndTest`. The busy shard is [read last](../page-ends.md) instead.
