# A restore of many tables failed after their publication

**Found by** a review of unreleased code.

**Symptom.** With over about 1,600 names of 255 characters, the cluster refuses the record of the completion. The command then fails after the publication, and so does each repetition. The refusal was shown with 2,001 names on real nodes; no whole restore of that size was run.

**Cause.** One item of at most 400 KB had all names.

**Fix.** Each entry has up to 1,000 names. The first is written last, so a reader finds all or none. The names are sorted, so the same state table has the record for any order of the `--table` options.

**Test.** `RestoreInterruptionTest.recordsTheCompletionOfMoreNamesThanOneItemHolds` failed before.

**Cost.** One more write for each 1,000 tables.
