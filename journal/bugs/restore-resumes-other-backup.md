# A restore published the indexes and settings of another backup

**Found by** a model tester of the operator's tools (`restore_resumes_other_backup`).

**Symptom.** After `--stage-only` of one backup, a restore of another with the same items exited with status 0. The table had the first one's indexes and settings.

**Cause.** A restore recognized its earlier run by the primary key and the data files alone.

**Fix.** The state table also records a checksum of the table's whole definition, and a run with another one fails before it changes anything. The key of the staging table's entry includes that checksum,
so a staging table of release 0.4.0 is never taken for verified. A restore to a time is unchanged, since its cut and table id determine the definition.

**Test.** `RestoreSchemaTest.refusesTheStagingTableOfABackupWithOtherSettings` and `publishesNoStagingTableWhoseSchemaIsNotRecorded` failed before.

**Cost.** An incomplete restore of a backup or export by 0.4.0 is loaded again.

**Open.** A publication that 0.4.0 made and did not clean up is still recognized by the keys and files alone (`acceptsNoPublicationWhoseSchemaIsNotRecorded` is expected to fail). No fix was built.
Refusing every such state would also stop the resumption with the same backup, between the tables of a `--replace`. The live table does not show what was published, since it can have changed.
