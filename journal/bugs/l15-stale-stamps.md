# L15: requests that waited in a paused node were stamped as new

**Found by** two model testers, for the history check and for the leads.

**Symptom.** After a pause, a second stall of 2.5 s or a slow resume let hundreds of waiting requests start. Resends of expired tokens
applied twice (`history/stale_write_after_second_pause`, `leads/stale_write_after_one_pause`).

**Cause.** `ArrivalClock` kept the old stamp for 2 s of elapsed time, whether or not the sockets had been read. A call that restarted
after a catalog refresh, or waited for an unknown access key, also got a new stamp.

**Fix.** `ArrivalClock` and `SuspensionGuard` are deleted. The accept queue and each socket have an `ArrivalBound`: the node reads the
time, then the queue's length (`TCP_INFO`, `FIONREAD`), and advances the bound to that time once it has consumed that many elements. A
request keeps its connection's stamp until its response. A connection whose stamp is over 4 s old never recovers, since the client's
send buffer can hold more old requests. It answers 503 to every API request, and closes.

**Rejected designs.** Waiting for an empty queue would make a saturated connection or listener stale. A poll that omits a socket proves
nothing while its reads are disabled.

**Tests.** `ArrivalStampTest` uses real sockets and a manual clock. It cannot be compiled against the old classes; seven cases fail
when the bound advances by elapsed time. It replaces `SuspensionGuardTest`. The simulator has no sockets, so
`SuspensionTest.refusesRequestThatGatewayReadsAfterLearningClusterTime` now passes the stamp from before the suspension explicitly.

**Scripts.** Both pass. So does the 11-minute `--resend` form, and a copy of it with the slow resume in place of the second stall:
none of 900 tokens applied twice.

**Cost.** One system call per tick, and four per connection and second; their effect on throughput was not measured. A stamp is up to
250 ms early, so a pause of 3.75 s can already close connections. Clients reconnect after such a pause, but are served at once instead of
after 2 s.
