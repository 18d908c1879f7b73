# Stale requests stopped all changes of the cluster map

**Found by** the simulator, in seed 32012050. 0.4.0 has the same code.

**Symptom.** A minute after the last fault, every change of a table still got status 500, and a move did not finish.

**Cause.** A write of the map has the arrival time of its oldest request, and is refused if that is stale. The writer then removed only that request, and tried again after a read and a delay. Clients resent so often that the next one was stale by then.

**Fix.** The writer checks each request just before the write, with the leader's own rule, and leaves out the stale ones. A tester read that the first version would throw if a leader without cluster time refused a write whose requests were all stale; that is corrected, and `StaleMapWriteTest` fails without the correction.

**Test.** `TableChangeOverloadTest.changesTablesWhileRequestsKeepBecomingStale`, which fails without the fix.

**Cost.** None.
