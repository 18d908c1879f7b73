# Setting account_id invalidated stream positions and broke an archive

**Found by** a model tester of the clients (`account_id_invalidates_positions`). 0.4.0 has it too.

**Symptom.** After the upgrade step that sets `account_id`, a saved position "belonged to other streams", and the continuous backup got a gap.

**Cause.** The reader, the archiver and the archive's periods identified a stream by its whole ARN, which follows the configuration.

**Fix.** The archive ignores the account, and a reader also accepts the id that the default account gives. Creating new positions with that id was undone: a tester found that 0.4.0 then refused them after a rollback. So a change between two other accounts still invalidates positions.

**Test.** The two tests `...AfterTheClustersAccount...` of `TransactionReaderTest` and `ArchiveTest` failed before.

**Cost.** None. A running consumer holds the old ARN, and must be restarted.

**Open.** A reader that starts while the nodes have different values keeps the ARN of its first node, and another node denies it. `TransactionReaderTest.continuesAtANodeWithAnotherAccount` shows that with a mock, and is expected to fail.
No fix was built. Accepting any account would undo [N2](n2-foreign-arn-acts-on-local-table.md), and a retry at other nodes fails once all have the new value.
