# H76: `cluster recover` failed while clients kept writing

**Found by** a model tester of the operator's tools.

**Symptom.** The command exited with 1 after 120 s with "the sources have not applied the orders", although every shard served.

**Cause.** A replica reported an order as pending while any of its records was unsynced, and the command needs one round of polls without a pending order.
Once some shards served, clients' writes kept them pending. The same method recreated the replica of a source that the shard had left after the reset.

**Fix.** A replica waits only for the records that precede the order's completion. A source that was removed in the new generation reports the order as applied.

**Test.** `LostDisksTest.resetStaysAppliedWhileLaterEntriesAreUnsynced` and `resetStaysAppliedAfterTheShardHasLeftItsSource` fail without the fix.
`resetIsPendingUntilEachSurvivorHasSyncedIt` checks that the reset itself must still be synced.

The tester's script was lost. A new one has six nodes, syncs of 30 ms and 96 writers, erases the disks of two sites, and pauses one of the two sources for 10 s
after its first orders. In one run each, the command exited with 1 after 128 s without the fix, and with 0 after 24 s with it.
Four runs with a single source did not show the bug. The moved shard was not reproduced on a cluster.

**Cost.** None.
