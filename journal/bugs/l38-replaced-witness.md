# A replaced witness file stopped recording

**Found by.** A model tester of the operator's tools, on real processes.

**Symptom.** After the file was replaced by a copy, an old data volume and an empty disk served without 50 confirmed items.

**Cause.** `WitnessFile` kept writing to the descriptor of the unlinked file.

**Fix.** It opens the path for each write, compares with the file's content, and syncs the directory too.

**Attempts and limits.** A failing write is still only logged.

**Test.** `WitnessFileTest`.

**Cost.** One read of 32 bytes per shard every 0.5 s.
