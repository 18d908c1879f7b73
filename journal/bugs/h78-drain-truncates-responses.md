# H78: SIGTERM truncated responses that were still being sent

**Found by** a model tester of the clients (`drain_truncates_response`).

**Symptom.** A client that read a 5 MB `BatchGetItem` at 16 Mbit/s got about 3 MB. Responses that waited for HTTP/2 flow control ended after their headers.

**Cause.** The drain waited for the requests in flight, and a request leaves that count before its response is written.

**Fix.** Within the same 5 s, the drain also waits for each connection with a queued, blocked or unsent response, or with unacknowledged bytes in the kernel.
The kernel would discard those when the client's next frame, such as a window update, reaches the closed socket.

**Test.** `Http1Test.drainsOnlyAfterTheClientHasReceivedItsResponse` and `Http2Test.drainsOnlyAfterFlowControlHasReleasedTheResponse` fail without the fix. The script passes.

**Cost.** A client that does not read, or an unreachable one with an HTTP/2 connection, delays the exit by up to 5 s.
