# A replica pins and releases its quorum in a loop, and never catches up

**Fixed.** Found by seed 7101443 on dff17bac, one of 2,000, with five replicas. The shard served with one replica fewer.

**Cause.** The log of c5 ends where the voters are still 1 to 5. Nodes 1 and 2 are destroyed, and 8 and 9 have replaced them. After six election timeouts c5 pins the quorum of 3, 4 and 5.
The leader 8 is outside it, so `pinQuorum` resets the term's state, which aborts the snapshot. The leader's next append releases the pin, and c5 pins again, 264 times in that run.
The cycle takes 210 ms, as does the leader's `SnapshotQuery`, so every query arrives during a pin and is dropped.

**Wrong guesses.** `Progress` staying in its snapshot mode is only a symptom. Neither key rotation nor the queue of bulk work is involved.

**Fix.** A replica pins nothing while it follows a leader that its configuration does not list as a voter. If an earlier pin has dropped that leader's
messages, it waits one election timeout for the next one. Not pinning is always safe.

**Test.** `QuorumPinTest.installsASnapshotFromALeaderThatItsConfigurationLacks` fails without the fix, whether the pin or the leader comes first.
