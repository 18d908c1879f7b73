# L17: a DeleteTable that waited in a paused node deleted a newer table

- **Found by** the model tester of the commit protocol (`commit/paused_delete_table`).
- **Symptom.** A node paused after it had received `DeleteTable`. The client repeated the call elsewhere, created the table again
  and wrote to it. The resumed node deleted the new table.
- **Cause.** A change of the cluster map took a new deadline at each step, selected its table by name, and was exempt from the
  leader's check for stale requests.
- **Fix.** Each client's change carries a `Requester` with the request's arrival stamp, and the metadata group's leader refuses it
  after 4 s, like any write. That covers tables, keys and `RemoveNode`. `DeleteTable`, `UpdateTable` and `UpdateTimeToLive` act on the
  table id that they read. A batch of changes has its oldest stamp; after a refusal the younger ones are retried.
  A deadline on the gateway's own clock was rejected, because a suspended machine's clock omits the wait.
- **Tests.** `MapFenceTest.refusesAChangeThatHasWaitedForOverFourSeconds` and `deletesNoNewerTableOfTheSameName` fail with either
  check removed. The script passes.
- **Cost.** `UpdateTable` and `UpdateTimeToLive` take one more round trip. A change is retried for 4 s instead of 5.
- **A shorter pause.** The model tester of this fix paused a node for 3 s before it had read the table. The request then saw the new table, and deleted it.
  A table now stores the cluster time at which it was created or published, and a change with an earlier stamp gets 503. A connection's stamp lags by
  up to 250 ms, so `CreateTable` and `PublishTables` answer 400 ms after that time, which is this fix's cost. Four cases of `DelayedTableRequestTest` fail
  without the check, and `check-clients/short_pause_deletes_new_table` passes. A request that the network delivers after the creation is a new request.
- **After a recovery.** That check caused a bug, which the model tester of the gateway fixes found (`recovery_blocks_table_changes`). After a restart of all nodes,
  cluster time continued from an old replica, while the recovered map had a later activation, so every change of that table got 503. The reset now lowers such an
  activation to the current time. Advancing the clock was rejected on paper, because a jump makes the requests in flight stale.
  `LostHistoryTest.deletesATableWhoseActivationFollowsTheRecoveredClusterTime` fails without the fix.

## Still open: a delay in the network

The simulator showed that a `DeleteTable` which arrives after the table was created again deletes the new table.

**What no node can decide.** Host A deletes a table at 1 s and creates it again at 2 s. In one execution, a proxy holds A's first attempt, dated 0, until 7 s.
In the other, host B, whose clock lags by 7 s, deletes the new table through that proxy at 7 s, with the date 0. The node gets the same bytes at the same time,
and must refuse the first and apply the second. An invocation id would distinguish them only if A's second request is a retry of the same call; table changes record none.

**Rejected on paper.** The connection's `DelayEstimator` proves no departure time. It takes a connection's idle time for a delay if the connection was opened in advance,
or if a proxy sends a lagging client's request after another client's. A valid change would then get 503 once for each such connection, which can exhaust an SDK's retries.
It also misses a delay inside a proxy, and dates have a resolution of one second.

**Test.** `DelayedTableRequestTest.keepsNewerTableAfterNetworkDelay` is expected to fail.
