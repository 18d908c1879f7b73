# After an outage, the archiver exited as stalled at every start

**Found by** a model tester of the fixes (`read_ahead_stalls_archiver`).

**Symptom.** Some shards stopped with pending votes, while the others took 80 MB of writes. Over a link of 4 Mbit/s, `backup --continuous` then exited after 120 s at the same position on every start, although the cluster was healthy.
`stream read --idle-seconds` exited with status 0 and no line.

**Cause.** The position stands still until the reader has [read up to the late vote's record](pending-vote-exhausts-reader.md), and both commands judged progress by the position alone.

**Fix.** `TransactionReader.isReadingBacklog` is true while every shard that the position waits for has further records to read. Neither command counts that time.
A shard whose vote is still pending has none, so the archiver still exits during a real outage.

**Failed attempt.** At first a shard had no backlog before its first page. A model tester of that fix showed both exits when the first pages of 120 or 256 shards were slow (`first_pages_stall_archiver`, `first_pages_exit_idle`).

**Tests.** `PendingVoteBacklogTest.distinguishesABacklogFromAVoteThatIsStillPending` and `readsABacklogUntilTheFirstPagesHaveArrived` check the reader, and `ArchiveTest` the detector. Only the tester's script covers their use by the commands.

**Cost.** By the code, an archiver whose reads are throttled without end during a backlog no longer exits.
