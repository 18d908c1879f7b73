# H72: a planned transfer answered applied writes with status 500

**Found by** the model tester of [H3's fix](h3-errors-at-a-return.md) (`planned_transfer_fails_plain_writes`), in 4 of 13 runs.

**Cause.** Without the drain, the target could campaign before it had acknowledged the last entries. The old leader then never learned of their commit,
and a gateway cannot resend a write without an invocation id.

**Fix.** The target obeys `TimeoutNow` only once its log is synced.

**Test.** `PlannedTransferTest` fails without the fix. The script passed once, which proves little at that rate.

**Cost.** A transfer can wait for one repetition of that order.

**A regression,** found by the model tester of this fix (`slow_target_blocks_transfer`): with syncs of 400 ms, the leader aborted each transfer first. The wait now ends after 100 ms,
so slower syncs can still cause status 500. `transfersToATargetWithASlowDisk` failed before.

**A second regression,** of the removed drain and of this fix (`slow_syncs_repeat_failed_transfers`, by the same tester). With syncs of 70 ms, the transfer's deadline passed while
the target campaigned, and the shard had no leader for 2 s each time. The deadline is now twice as long, restarts at the first order, and adds the duration of the leader's sync.
`needsOneElectionIfEveryDiskIsSlow` failed before, and that tester's three scripts pass. A target that never campaigns now freezes the log for 0.6 s instead of 0.3 s.

**A third,** found by the next model tester: with syncs of 700 ms on the leader, that deadline passed before any order. Until the first order it is now the election timeout.
Its script, `slow_leader_aborts_transfer`, passes, though with 64 answers of status 500. No later entry could commit before that sync anyway.
`returnsLeadershipAtTheFirstAttemptFromALeaderWithASlowDisk` fails in two of its three cases without this change. `transfersFromALeaderWithASlowDisk` passes either way:
a shutdown repeats an aborted transfer at once, and a simulated sync covers every write until its end, so the wait is often shorter than the sync.

**The remaining case.** With syncs of 230 ms on the target, 60 of 1,000 writes had an unknown outcome, because its wait ended after 100 ms. That limit existed only because the
leader's deadline ran during the wait. The deadline now starts when the target has acknowledged the last entry, and the limit is deleted.
`answersEveryWriteWithoutAnIdIfTheTargetSyncsSlowly` failed before. A first version allowed for one further sync of the target, and aborted at 350 ms, when the vote queued behind another record.

Withholding the order until the entries have committed was rejected on paper: it adds a round trip to every transfer.

**Cost.** A target whose disk stops during a transfer freezes the log for 2 s, until it no longer counts as caught up.
