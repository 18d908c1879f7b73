# H91: The Java client exceeded its deadline with `UrlConnectionHttpClient`

**Found by** a model tester of the clients: `java_http_clients`.

**Symptom.** If a response stalled after its headers, the call blocked for the whole stall, did not fail over, and ended `Unresolved`.

**Cause.** `RetryLoop` relied on the SDK's `apiCallTimeout`, which interrupts the thread and aborts the request. A socket read ignores the
interrupt, and `HttpURLConnection.disconnect` closes the body's stream, not the socket.

**Fix.** `RequestExecutor` runs each request on a worker thread, and the caller waits for at most the timeout. The SDK's builder does not
expose its HTTP client, so this applies whenever `UrlConnectionHttpClient` is on the class path.

**Test.** `StalledResponseTest.failsOverIfResponseBodyStalls` fails without the fix. In the script, all four HTTP clients now fail over in 1.1 s.

**Cost.** With that class on the class path, a request takes two thread switches, and credential providers and interceptors do not see the
caller's thread-local values. A stalled request holds its worker until the socket timeout.
