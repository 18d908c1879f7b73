# H18: three commands failed

**Found by.** A model tester of the operator's tools: `operator/remove_node_never_joined`, `operator/status_crashes_on_old_nodes`
and `operator/restore_rate_counts_characters`.

**Symptom.** A node that never joined could not be removed, status crashed on nodes of 0.1.0, and a restore exceeded its rate.

**Cause.** An unknown node was an error; an absent member of the report was null; the rate counted characters.

**Fix.** Such a node is stopped, or must be, and is dropped after a second request shows that it has not joined meanwhile. The
member defaults to empty, and an unreadable report is shown as that. The rate counts UTF-8 bytes.

**Test.** `NodeCommandsTest.removesANodeThatNeverJoined`, `NodeResponseTest.formatsTheClusterReportOfTheFirstRelease` and
`BackupValidityTest.measuresABatchInBytesForTheRateLimit`.

**Cost.** None.
