# L42: forked workers of the C++ SDK lose confirmed plain writes

**Found by** a model tester for clients (`clients/forked_workers_lose_writes`). **Fixed for first attempts.**

**Symptom.** Four workers got 200 confirmations of an increment, and the counter was 50.

**Cause.** The SDK's generator of invocation ids survives `fork`. Equal calls in one second then have equal bytes, which the
[fix of L6](l6-repeated-first-attempt.md) took for copies.

**Why no node can separate them.** In one execution, two workers send the call through a proxy. In the other, one worker sends it, its connection to the
proxy fails before the response, and libcurl sends it again. In both the node answers one request, and then gets the same bytes on a healthy connection.

**Fix.** The second request gets `DuplicateRequestException` with the first one's outcome, which is true in both. An earlier review had rejected an error because the SDK
would retry it, but an SDK does not retry an unknown type with status 400. A failed condition is not replayed either, because it may no longer hold when the second call begins.

A gateway retransmits a write to its leader, and that copy must still get the outcome. It therefore draws a 32-bit nonce for each first attempt that it receives, and the record stores
it in place of 32 bits of the payload digest. The record's size and format are unchanged; 64 bits remain to compare the payloads of one invocation id and item.

**Rejected.** Replaying the success if the first response was not delivered. The first worker's SDK then retries, and is confirmed as well.

**Tests.** `ReplayClusterTest.confirmsOnlyOneOfTwoEqualFirstAttempts` replaces the expected failure, which demanded that both apply. Two more cover a failed condition and a batch.
`appliesCallsWithOneInvocationIdOnceEach` and the simulator's `CounterWorkload` now expect the error for a copy, and `CollidingCalls` checks that no two copies are confirmed.

**Real processes.** Four forked workers of the C++ SDK got 50 confirmations for 50 increments, in both runs. `clients/libcurl_sdk_applies_twice` passes with curl and with that SDK.
The proxy of `clients/known_l6_replayed_plain_write` returns the second response, so boto3 now raises the error. A copy of that script that requires the error, and no retry, passes.

**Cost.** A client whose HTTP library repeats an applied request gets an error instead of the response.

**Open.** A retry gets the outcome of an equal call with its id, even if its own first attempt never arrived. The node receives the same requests if one call is retried.
