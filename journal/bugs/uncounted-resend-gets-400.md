# The resend of an applied write by .NET got status 400

**Found by** a model's reading of [that SDK's change](https://github.com/aws/aws-sdk-net/pull/4281). The SDK was not run.

**Symptom.** After a connection reset, it resends as `attempt=1`, and got `DuplicateRequestException`. A caller that takes status 400 for a refusal debits again.

**Cause.** A second first attempt [may be the call of a forked process](l42-forked-invocation-ids.md), and every client got the answer for that case.

**Fix.** The SDKs that draw each id from the system's random source cannot collide, so their first attempts count as retries, and get the outcome. They are known by their `User-Agent`.
For other clients no node can tell the two cases apart. The error remains, but has status 508 if the write has applied, and its message no longer starts with "had no effect".

| rejected | reason |
| --- | --- |
| The outcome for all clients but C++ | Java's ids have 48 bits, and an unknown client's may have fewer. A collision would confirm a write that never applied |
| Status 500 | SDKs retry it, and the retry of a forked process is confirmed |

**Tests.** `ReplayClusterTest.replaysTheOutcomeToARepeatedFirstAttemptWithAUniqueId` and four tests of the status failed before.

**Limit.** A token that is over ten minutes old still gets status 400 with its outcome, since it may be a new transaction.
