# backup --table refused an ARN

**Found by** a model tester who compared the releases (`backup_refuses_table_arn`). Reading the catalog at the cut caused it.

**Symptom.** The command said that the table does not exist. 0.4.0 wrote the backup.

**Cause.** It looked the option up among the snapshot's names.

**Fix.** It first resolves an ARN with `DescribeTable`, which also checks the account.

**Test.** `BackupValidityTest.selectsATableByItsArn` failed before.

**Cost.** None.
