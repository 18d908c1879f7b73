# A resumed memory snapshot applies replaced entries or votes (partly fixed)

**Found by.** The simulator, and a review. The tests named here are in `MemorySnapshotTest` unless they name another class.

## A restored replica votes

Clock stamps miss a restore if the node's process was not running in the snapshot, or if the remaining replica has restarted since.

**Fix.** Disk epochs (L2) detect it if the two served the shard together for over 5 s after the snapshot, now also without writes.
`restartedPeerRecognizesASnapshotOfAnIdleShard` failed before that.

**What cannot be fixed.** (1) c stops, a stops, and c restarts; b is meanwhile stopped or suspended. (2) c stops, b is saved, a and b commit, a stops,
b is restored, and c restarts. b and c have the same disks and memory in both, and must serve without a in the first.
`restartedPeerRecognizesASnapshotFromItsOwnAbsence` and `OldCopyTest.machineThatIsRestoredWithItsMarkerDoesNotVote` are expected to fail.
A hypervisor that advances the clock makes (2) equal a paused process in the same way, and a snapshot under 2 s old equals a live migration.

## A restored leader commits with a follower that was paused

**Cause.** A follower demanded a new echo from its leader only after its election timeout, and that timeout omits the follower's own pauses.

**Fix.** It also demands one when the monotonic clock shows over 2 s since the leader's last message. The stamp that it sends for that
reveals the restore to the leader. `pausedFollowerRefusesARestoredLeader` failed before.

**What cannot be fixed.** If the follower's machine was suspended, its clock stopped too. (1) b crashes, and a and c continue. (2) a is saved, c is
suspended, a and b commit, b crashes, a is restored, and c resumes. Neither a nor c observes anything in between, and the first must commit.
`suspendedFollowerRefusesARestoredLeader` is expected to fail.

## A restored process completes a sync that its crash had prevented

**Symptom.** Without the 50 ms of silence that d9a3f63 had added to `MemorySnapshotFault` (T1), 2 of 900 seeds failed when every
eligible seed drew the fault: a restored follower synced and applied an entry that the others had replaced, and never left its recovery.

**Fix.** The fault has its original form again. A process that has detected its rollback erases and rebuilds a replica whose
committed entries a leader of the adopted term contradicts. 1,500 such seeds then passed, as does
`LostDisksTest.restoredReplicaDiscardsAnAppliedEntryThatTheOthersHaveReplaced`.

**What cannot be fixed.** (1) A process completes a sync. (2) It is saved before the sync, crashes, is restored and completes it. It has received
nothing in between, so it reports the commit in both. Only a round trip after every sync, on leaders too, could tell them apart, and a commit
is promised in one round trip. `restoredFollowerDoesNotCommitAReplacedEntry` is expected to fail.

**Cost.** A snapshot transfer for a diverged replica. One clock read per append, and after a pause of over 2 s a follower drops appends for one round trip.

Seed 2,015,104 on commit 190f3ea fails with `SAME_OUTCOME`. At the instant of its restore, a machine reports a transaction from before its snapshot as
committed, which the others had cancelled. The trace matches the open case of a crash directly after a snapshot.

## A restored process sends a vote that its crash had prevented

**Found by** the simulator, with seed 2,207,159 on commit 5df79bb.

**Cause.** The snapshot held a vote that waited for its sync. The node crashed, forgot it, and committed further entries with the old leader. Once restored, it sent
the vote to the candidate, which had been cut off, and whose log then replaced those commits.

**Fix.** A candidate counts the vote of a node that was silent only after a new echo, and a voter discards a pending vote once a recovery has started.

**Test.** `voteThatACrashHasPreventedElectsNoLeader` has one case that failed without each half. The seed passes on that commit with only this change.

**Cost.** After a silence of 2 s, an election can need one more request.

## A follower confirms the read of a restored leader

**Found by** the simulator, with seed 2,713,052 on commit 859e992: a read missed commits.

**Cause.** For a read from another site, that site's voter confirms the leader's term. It did so also after a silence, while it refused the same leader's entries.

**Fix.** It confirms only if it has accepted the leader's last message, and that is under 2 s old.

**Test.** `RestoredLeaderTest` returned the old item before. The seed passes on that commit with only this change.

**Cost.** One clock read for such a read. After a silence of 2 s, it waits for the leader's own confirmation.

## The simulator's fault drew the undetectable crash

**Symptom.** Within 4 ms of its restore, a process answers with a write that the cluster does not have: seeds 2,961,507 and 3,000,542 on 99e8153,
3,720,447 (one of 40,000) on 9217d95, and 3,962,376 (one of 100,000) on f988f51 and f33c1e6.

**Cause,** from the trace of the last seed. Follower b2 had received an entry and the leader's sync report. Its own sync was due when the snapshot was taken.
The simulator cannot copy a process, so it suspends that one and starts a successor on a copy of the disk, which is a crash. The leader was isolated at the same instant,
with its append to c4 in flight. The successor and c4 elected a leader and replaced the entry. The restored process completed its sync, inferred the commit, and answered.

**No change of the system was found.** The restored process acts before it reads any message, on a restored clock, so it cannot differ from one that was never saved.

| design | why not |
| --- | --- |
| Followers infer no commits | A restored leader that holds an acknowledgement does the same. Clients of two sites would wait half a round trip longer |
| The successor assumes that its predecessor committed more than the disk holds | After every process crash it would wait for all members, so a crash during a site's outage would stop its shards |
| Write each entry to the page cache on arrival | The snapshot can hold it in a socket buffer |

**Change of the fault.** The [fault model](../../docs/applications/guarantees.md) excludes a crash directly after a snapshot, and a real snapshot involves none. `MemorySnapshotFault` now postpones the
snapshot in steps of 10 ms while the machine has unsynced input, and the site that will be isolated has an entry of its shards that the third site lacks.
Unlike the 50 ms of silence above, this stops no traffic, and leaves all other unsynced entries and votes in the snapshot. No check has changed, and
`restoredFollowerDoesNotCommitAReplacedEntry` still scripts the excluded case.

With the fault drawn by every eligible seed from 5,000,000:

| build | seeds | snapshots | postponed | failed seeds: old fault | new fault |
| --- | --- | --- | --- | --- | --- |
| Unchanged | 600 | 260 | 7 | 0 | 0 |
| Mutation `ROLLBACK_DETECTION` | 150 | 66 | 2 | 56 | 56 |
| Mutation `LEADER_ECHO_AFTER_SILENCE` | 300 | 139 | 4 | 22 | 22 |

Seed 3,962,376 keeps its schedule up to the snapshot, which is postponed by 10 ms, and passes.

## A restored leader's echo overtakes its append

**Found by** the simulator, in one of 13,600 seeds. One loop of a restored leader sent an append. Another loop then detected the rollback, and echoed a new stamp. That echo
reached the follower first and ended its refusal, so it inferred a commit that the others had replaced.

**Fix.** Appends and stamps carry the number of detected rollbacks. After a silence, a follower refuses an append with a lower number than the echo's. That costs a byte in each.

**Rejected.** Awaiting the echo on each loop. Nodes can have different numbers of loops, so one loop receives over several connections.

**Test.** `MemorySnapshotTest.followerRefusesAnAppendThatTheRestoredLeadersEchoHasOvertaken` failed before.
