# After an outage, the archiver exited as stalled at every start

**Found by** a model tester of the fixes (`read_ahead_stalls_archiver`).

**Symptom.** Some shards stopped with pending votes, while the others took 80 MB of writes. Over a link of 4 Mbit/s, `backup --continuous` then exited after 120 s at the same position on every start, although the cluster was healthy.
`stream read --idle-seconds` exited with status 0 and no line.

**Cause.** The position stands still until the reader has [read up to the late vote's record](pending-vote-exhausts-reader.md), and both commands judged progress by the position alone.

**Fix.** `TransactionReader.isReadingBacklog` is true while every shard that the position waits for has further records to read. Neither command counts that time.
A shard whose vote is still pending has none, so the archiver still exits during a real outage.

**Tests.** `PendingVoteBacklogTest.distinguishesABacklogFromAVoteThatIsStillPending` checks the reader, and `ArchiveTest` the detector. Only the tester's script covers their use by the commands.

**Cost.** None.
