# L63: a lagging node executed a change of a table or key a second time

**Found by** a model tester of the fixes for L34 and H73 (`lagging_node_repeats_map_change`).

**Symptom.** Copies of executed calls reached, after 1,215 s, the only node whose clock lagged by 1,000 s. It deleted a recreated table, enabled expiry again, and recreated a revoked key id.

**Cause.** The map drops a call's record after 20 minutes, when its signature has expired by a correct clock. Only item writes were also dated by [the other sites' clocks](l34-delayed-resend.md).

**Fix.** That check covers every operation that changes a table, key or node.

**Test.** `DelayedTableRequestTest.keepsNewerTableIfALaggingNodeGetsACopyOfAnExpiredCall` fails without the fix.

**Cost.** A node also refuses these operations while both other sites' clocks are over six minutes ahead.
