# H45: copies of one large outcome exhausted the heap

**Found by** a model tester for clients (`clients/cancel_burst_oom`, `clients/fresh_outcome_reads_oom`, `clients/cancel_exceeds_outcome_budget`).

**Symptom.** 100 small requests for a token whose cancellation has 3.9 MB of items ended one or two nodes with `OutOfMemoryError`.
Overlapping cancellations also exceeded the disk budget for large outcomes.

**Cause.** Only the read of an outcome from disk had a budget. A running attempt and an unapplied record answered any number of callers, and each
`CancelTransaction` that met one of them appended the outcome again.

**Fix.** Every replay passes `Admission.admitReplay`, which admits about 2 MiB per loop in 25 ms. Every renewal checks the write budget and the budget for outcomes.

**Tests.** The four `RevocationRenewalTest.throttles...` cases and `LargeOutcomeTest.keepsOverlappingRenewals...` fail without the fix. The three scripts pass.
On three shared cores, up to half of the calls in a burst of 3.9 MB renewals reach their deadline and get status 500.

**Cost.** Concurrent replays of large outcomes are throttled.
