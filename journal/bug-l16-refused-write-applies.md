# L16: writes reported as throttled or unprocessed had applied

**Found by** two model testers, for the leads and for the history check.

**Symptom.** 80 throttled debits applied (`leads/throttled_write_applies`). A resent batch listed applied items as unprocessed, and its
caller wrote them again (`history/batch_resend_reports_unprocessed`).

**Causes.** `PlainWriter` reported a full budget for returned items as an unrecorded cancellation, which the router took as final while
its second transmission was in flight. `BatchWriteRequest` took a refusal as proof that no attempt of the call had applied the item.

**Fix.** The first is now a refusal, which the router ignores once another transmission may have started. A partly refused batch with an
invocation id gets 500, so that the SDK resends that id. That includes first attempts, since [libcurl repeats them](bug-l6-repeated-first-attempt.md).
No other place builds an unrecorded cancellation of a write at a leader.

**Limit.** Throttling and 503 still describe one HTTP request, and not an SDK's earlier attempts, which a refusing gateway cannot look up.

**Tests.** `LargeOutcomeTest.reportsWriteWhoseSecondTransmissionAppliesAfterTheFirstWasThrottled` and
`ItemApiTest.returnsNoRefusedWriteAsUnprocessedIfAnotherRequestCanHaveItsInvocationId`. Both failed before the fix.

**Scripts.** Both pass.

**Cost.** Under overload or a partial outage, an SDK resends a whole batch, and reports 500 when its attempts are exhausted.

A further cost, found by the model tester of this fix: with `memory_mib` up to 1,024, a batch of 25 items of 390 KB gets the 500 on an idle cluster.
Its resend succeeds.
