# `--replace` removed a unique constraint without naming it

**Found by** a model tester of the operator's tools (`replace_drops_uniqueness_silently`).

**Symptom.** The backup had a non-unique index with the name of the live table's unique one. The restore printed no warning.

**Cause.** It compared only the names of the indexes.

**Fix.** It also compares their keys with their types, their projections, their uniqueness, and whether they are local.

**Test.** `RestoreSchemaTest.namesAReplacedIndexThatTheBackupDefinesDifferently` failed before.

**Cost.** None.
