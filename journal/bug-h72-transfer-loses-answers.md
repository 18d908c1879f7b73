# H72: a planned transfer answered applied writes with status 500

**Found by** the model tester of [H3's fix](bug-h3-errors-at-a-return.md) (`planned_transfer_fails_plain_writes`), in 4 of 13 runs.

**Cause.** Without the drain, the target could campaign before it had acknowledged the last entries. The old leader then never learned of their commit,
and a gateway cannot resend a write without an invocation id.

**Fix.** The target obeys `TimeoutNow` only once its log is synced.

**Test.** `PlannedTransferTest` fails without the fix. The script passed once, which proves little at that rate.

**Cost.** A transfer can wait for one repetition of that order.

**A regression,** found by the model tester of this fix (`slow_target_blocks_transfer`): with syncs of 400 ms, the leader aborted each transfer first. The wait now ends after 100 ms,
so slower syncs can still cause status 500. `transfersToATargetWithASlowDisk` failed before.
