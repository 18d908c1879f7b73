# A read-only key could stop the continuous backup

**Found by** a model that tried Wold as a payments team would.

**Symptom.** A key of the group `read`, listed as `ReadOnly`, ran `backup --stop-continuous`. It could also start an archive, hold the cluster's only snapshot, or release that of another backup.

**Cause.** The group had the right `backup`, because a backup only reads items.

**Fix.** `read` lacks that right, and a key that has it is not `ReadOnly`. The map stores masks, not groups, so the two masks that earlier releases stored for `read` grant no backup either.
A new key with `read,backup` would have one of those masks, and gets a further bit, which 0.5.0 keeps and ignores.

**Rejected.** A separate right for the archive alone: the snapshot of an ordinary backup also excludes other backups, and the jobs with `backup,stream` would have stopped at the upgrade.

**Tests.** `OperationFenceTest.permitsTheGroupReadNoChange` sends every operation of a node. It and `AccessRightsTest.deniesBackupsToTheGroupReadOfEveryRelease` failed before.

**Cost.** A backup job with a `read` key needs a new key.
