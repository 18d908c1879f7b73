# A resumed memory snapshot applies replaced entries or votes (partly fixed)

**Found by.** The simulator, and a review.

**Symptom.** Without the 50 ms of silence that d9a3f63 had added to `MemorySnapshotFault` (T1), 2 of 900 seeds failed when every
eligible seed drew the fault: a restored follower synced and applied an entry that the others had replaced, and never left its
recovery.

**Cause.** The lost execution crashed before that sync, and a committed prefix is never truncated.

**Fix.** The fault has its original form again. A process that has detected its rollback erases and rebuilds a replica whose
committed entries a leader of the adopted term contradicts. 1,500 such seeds then passed. Disk epochs (L2) detect a snapshot
without a running process, or after a restart of the remaining replica, if that replica exchanged writes with the node for over 5
s after the snapshot.

**Attempts and limits.** Two pairs of executions remain indistinguishable. (1) c is away, and b restarts; or b is saved, commits
with a, is restored and restarts. b and c have the same state, and must serve without a in the first. (2) A process completes a
sync; or it is saved before the sync, crashes, is restored and completes it. It has received nothing in between, so it acts alike,
and can report the commit. Excluding that needs a round trip after every sync, on leaders too, which ends commits in one round
trip; it was not implemented.

**Test.** `LostDisksTest.restoredReplicaDiscardsAnAppliedEntryThatTheOthersHaveReplaced`;
`OldCopyTest.machineThatIsRestoredWithItsMarkerDoesNotVote` is expected to fail.

**Cost.** A snapshot transfer for such a replica.
