# A crash during a start forgets that the log was rolled back

**Fixed.** Found by reading; 0.3.0 has it too. It was not reproduced on real processes.

**Cause.** A start that finds frames missing writes a frame under a new identity, which overwrites the marker and the synced sequence. The replicas log that they are incomplete
only afterwards. After a crash in between they were merely unproven, so a pinned partner could vouch for them, and two such sites did not count as lost.

**Options.** A rollback count inside the disk identity would misread the random identities of earlier releases. A new file needs space on a disk that may be full.
The synced sequence now holds the largest number from before that frame until every loop's records are durable, which needs no new format.

**Test.** `DiskFaultTest.reportsARollbackUntilTheReplicasOfEveryLoopHaveStoredIt`, and the mutation `ROLLBACK_SURVIVES_CRASH`.
