# A restore refused the lifetime of a table that was purged during a pause of the archiver

**Found by** a check of the manual against the README (N17).

**Symptom.** A table was created, deleted and purged between two checkpoints. Every time of its existence was refused, unless `--table` selected only others.

**Cause.** The archive had the table's changes, but no definition.

**Fix.** A deletion keeps the table's definition [as an update does](restore-guesses-settings.md), within the same 64 KiB. Beyond that, and before cluster version 5, the refusal remains.

**Test.** `ArchiveTest.restoresAPurgedTableByTheDefinitionOfItsDeletion` and `PreviousDefinitionsTest.returnsTheLastDefinitionOfAPurgedTable` failed before.
On real nodes, four times between three updates of such a table were refused before, and are exact now, also after `wold purge` and a restart of all nodes.

**Cost.** The name, tags and settings of a purged table stay in the map until later events evict them.
