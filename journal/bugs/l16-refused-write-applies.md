# L16: writes reported as throttled or unprocessed had applied

**Found by** two model testers, for the leads and for the history check.

**Symptom.** 80 throttled debits applied (`leads/throttled_write_applies`). A resent batch listed applied items as unprocessed, and its
caller wrote them again (`history/batch_resend_reports_unprocessed`).

**Causes.** `PlainWriter` reported a full budget for returned items as an unrecorded cancellation, which the router took as final while
its second transmission was in flight. `BatchWriteRequest` took a refusal as proof that no attempt of the call had applied the item.

**Fix.** The first is now a refusal, which the router ignores once another transmission may have started. A partly refused batch with an
invocation id gets 500, so that the SDK resends that id. That includes first attempts, since [libcurl repeats them](l6-repeated-first-attempt.md).
No other place builds an unrecorded cancellation of a write at a leader.

**Limit.** Throttling and 503 still describe one HTTP request, and not an SDK's earlier attempts, which a refusing gateway cannot look up.

**Tests.** `LargeOutcomeTest.reportsWriteWhoseSecondTransmissionAppliesAfterTheFirstWasThrottled` and
`ItemApiTest.returnsNoRefusedWriteAsUnprocessedIfAnotherRequestCanHaveItsInvocationId`. Both failed before the fix.

**Scripts.** Both pass.

**Cost.** Under overload or a partial outage, an SDK resends a whole batch, and reports 500 when its attempts are exhausted.

**Regression.** The model tester of this fix showed that the 500 also hit one large batch on an idle cluster, and 15 of 48 bulk writers
(`check-gateway/idle_batch_gets_500`, `check-gateway/batch_writer_fails`). The gateway now resends only the throttled writes, with their ids,
up to 16 times within 3 s, and answers 500 if one stays refused. `ItemApiTest.resendsOnlyTheThrottledWriteOfABatchWithItsRequestId` failed before that.
A first version kept the request's buffers meanwhile, which throttled 4 of 24 writers, so it now releases them. The first script passes. The second
passed in two of three runs: 1 of 36 writers exhausted its attempts on `ThrottlingException`, as did 1 of 36 with 0.2.0, and none ended with 500.
Such a batch can now take about 3 s longer.
