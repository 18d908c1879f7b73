# A restore of other tables deleted an interrupted restore's completion

**Found by** a model tester of the operator's tools (`unrelated_restore_discards_completion`), in unreleased code.

**Symptom.** A restore was killed between the record of its completion and its result line. A `restore --replace` of a backup with other tables failed, and deleted that record. The repetition of the first command then reverted the writes since.

**Cause.** A run discarded completed states before it read its input. Without `--table`, it did so for every table of the cluster.

**Fix.** It still reads the completions at its start, and resumes none of their cuts. It deletes only those that share a target with it, once it has read its input.

**Test.** `RestoreInterruptionTest.keepsTheCompletionOfTablesThatItsInputLacks` failed before.

**Cost.** With `--to-time`, the one failure after such an interruption follows the merge.
