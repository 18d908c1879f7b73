# L42: forked workers of the C++ SDK lose confirmed plain writes

**Found by** a model tester for clients (`clients/forked_workers_lose_writes`). **Open.** The script was not rerun, as nothing changed.

**Symptom.** Four workers got 200 confirmations of an increment, and the counter was 50.

**Cause.** The SDK's generator of invocation ids survives `fork`. Equal calls in one second then have equal bytes, which the
[fix of L6](bug-l6-repeated-first-attempt.md) takes for copies.

**Why no node can separate them.** In one execution, two workers send the call through a proxy. In the other, one worker sends it, its connection to the
proxy fails before the response, and libcurl sends it again. In both the node answers one request, and then gets the same bytes on a healthy connection
of the proxy's pool. It must apply them in the first execution and not in the second. A node cannot tell whether its peer is a proxy, so no rule about
connections is sound. Copies are ordinary, whereas shared ids need a defective generator, so the copy keeps its protection.

**Change.** The manual no longer says that colliding calls both apply. `ReplayClusterTest.appliesCallsWithOneInvocationIdAndOneSignatureOnceEach` is expected to fail.
