# Setting account_id invalidated stream positions and broke an archive

**Found by** a model tester of the clients (`account_id_invalidates_positions`). 0.4.0 has it too.

**Symptom.** After the upgrade step that sets `account_id`, a saved position "belonged to other streams", and the continuous backup got a gap.

**Cause.** The reader, the archiver and the archive's periods identified a stream by its whole ARN, which follows the configuration.

**Fix.** The archive ignores the account, and a reader also accepts the id that the default account gives. Creating new positions with that id was undone: a tester found that 0.4.0 then refused them after a rollback. So a change between two other accounts still invalidates positions.

**Test.** The two tests `...AfterTheClustersAccount...` of `TransactionReaderTest` and `ArchiveTest` failed before.

**Cost.** None. A running archiver or SDK consumer holds the old ARN, and must be restarted.

## A reader between two accounts

**Symptom.** While the nodes had different values, `stream read` failed with `AccessDeniedException`.

**Cause.** The reader kept the ARN of its first node, and another node denied it.

**Fix.** The denial names the node's account, also in 0.4.0, so the reader repeats the request with that account. It does so only for an ARN that a node has returned; the caller's ARN of another account is still [refused](n2-foreign-arn-acts-on-local-table.md).

**Failed attempt.** With only that, a reader of three tables took their ARNs from different nodes, and its position's id then matched no configuration: on real processes, four of four could not resume. A reader now gives all its streams the account of the first.

**Tests.** In `TransactionReaderTest`, `continuesAtANodeWithAnotherAccount` and `identifiesItsStreamsWithOneAccountWhileTheNodesDiffer` failed before. `refusesTheCallersArnOfAnotherAccount` guards N2.

**Cost.** A reader that outlives a change sends one denied request for each new iterator.

**Open.** A position's id is a hash of whole ARNs, so the reader can verify it only if its account is the node's or the default. `resumesAtANodeWithoutThePositionsAccount` is expected to fail. An id without the account is the attempt that was undone above.
