# X8: other local users could read a backup

**Found by.** A model tester of access control: `access/backup_readable_by_all_users`.

**Symptom.** In an existing output directory, every user could read the items.

**Cause.** Only a top directory that the command created had mode 700.

**Fix.** Every directory and file that it creates is private.

**Test.** `BackupValidityTest.createsFilesThatOnlyTheirOwnerCanRead`, which fails with the old tool.

**Cost.** Workers on a shared file system must run as one user.
