# A replica pins and releases its quorum in a loop, and never catches up

**Open.** Found by seed 7101443 on dff17bac, one of 2,000, with five replicas. The shard serves with one replica fewer.

**Cause.** The log of c5 ends where the voters are still 1 to 5. Nodes 1 and 2 are destroyed, and 8 and 9 have replaced them. After six election timeouts c5 pins the quorum of 3, 4 and 5.
The leader 8 is outside it, so `pinQuorum` resets the term's state, which aborts the snapshot. The leader's next append releases the pin, and c5 pins again, 264 times in that run.
The cycle takes 210 ms, as does the leader's `SnapshotQuery`, so every query arrives during a pin and is dropped.

**Wrong guesses.** `Progress` staying in its snapshot mode is only a symptom. Neither key rotation nor the queue of bulk work is involved.

**Candidate fix.** `QuorumPin.findMinimalQuorum` returns early while the replica follows a leader that its configuration does not list as a voter. That seed then passes; nothing else was run.
A regression test needs five voters, two of them replaced while a third lags, a new voter as the leader, and a snapshot that outlasts six election timeouts.
