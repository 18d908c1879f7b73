# `restore --replace` of an export dropped the table's definition

**Found by** a model that tried Wold as a payments team would.

**Symptom.** An export that was loaded into a predefined table removed its indexes, expiry, tags and conflict mode. Only the indexes got a message.

**Cause.** The restore took what its input does not define for the default value. Backups of releases before 0.4.0 have no options either.

**Fix.** The staging table gets from the replaced table whatever the input does not define, and its indexes are rebuilt. A staging table with other options is not resumed.
The command replaces nothing if the definition has changed during the load, if the items violate an inherited unique index, or if other keys make the indexes meaningless.

**Rejected.** Merging in `PublishTables`. That is atomic, but local indexes must exist before the load, and global ones must be built before the swap.

**Tests.** Four tests of `RestoreSchemaTest` failed before, among them `keepsTheDefinitionOfATableThatAnExportReplaces`.

**Limit.** A change of the definition in the round trip between the last check and the swap is not carried over.
