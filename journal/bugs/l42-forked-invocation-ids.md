# L42: forked workers of the C++ SDK lose confirmed plain writes

**Found by** a model tester for clients (`clients/forked_workers_lose_writes`). **Open.** The script was not rerun, as nothing changed.

**Symptom.** Four workers got 200 confirmations of an increment, and the counter was 50.

**Cause.** The SDK's generator of invocation ids survives `fork`. Equal calls in one second then have equal bytes, which the
[fix of L6](l6-repeated-first-attempt.md) takes for copies.

**Why no node can separate them.** In one execution, two workers send the call through a proxy. In the other, one worker sends it, its connection to the
proxy fails before the response, and libcurl sends it again. In both the node answers one request, and then gets the same bytes on a healthy connection
of the proxy's pool. It must apply them in the first execution and not in the second. A node cannot tell whether its peer is a proxy, so no rule about
connections is sound. Copies are ordinary, whereas shared ids need a defective generator, so the copy keeps its protection.

**A second review** found no gap in that argument. Forked workers share their source address. Without a proxy, a firewall that resets only the client's side of a
connection also leaves the node with a copy on a second connection while the first is open. An error for each copy would not help either: the SDK then sends
the same id as a retry, which must be replayed.

The .NET SDK keeps its signature in retries unless `ResignRetries` is set. By its source, it still numbers them and leaves both headers unsigned, so they are
recognized with either setting. It was not run.

**Cost.** None.

**Change.** The manual no longer says that colliding calls both apply. `ReplayClusterTest.appliesCallsWithOneInvocationIdAndOneSignatureOnceEach` is expected to fail.
