# A cluster refused backups of 0.5.0 until its upgrade was finalized

**Found by** a review, and shown on real nodes of both releases.

**Symptom.** `restore` failed with `IdempotencyRequired needs cluster version 5` for each table that was created in a finalized cluster. Backups of the unfinalized cluster itself were not affected.

**Cause.** The restore passed that setting to `CreateTable`, and cluster version 4 cannot store it.

**Fix.** It no longer passes the setting, which is the default from version 5 on. Before that, the restored table lacks it, like every other table of that cluster, and the command names the table and the step that follows `finalize`.

**Test.** `RestoreInterruptionTest.restoresATableWithIdempotencyRequiredBeforeTheFinalization` failed before.
A script took plaintext and encrypted backups with one upgraded node, with all, and after the rollback, and restored each at every later stage. It used the commands of both releases.

**Cost.** `restore` of 0.4.0 still refuses such a table, because it passes every setting. That of 0.5.0 also works against nodes of 0.4.0.
