# H36: a slow reader loses its response

**Found by** the model tester of the clients (`clients/slow_reader_response_truncated`).

**Symptom.** A 5.2 MB response that was read at 30 KB/s ended after 4.2 MB.

**Cause.** `HttpConnection` counts only a completely written buffer as progress, and closes after 20 s without one.

**Fix.** While output waits, the timeout sweep reads the length of the socket's send queue, and a change counts as progress.

**Test.** `ExpandingResponseTest.sendsWholeResponseToSlowReader`.

**Cost.** One system call per second for each connection with waiting output.

**HTTP/2.** The model tester of this fix showed that streams behind an older one were still reset (`slow_http2_reader_loses_streams`). A stream that only
lacks the connection's window now expires with that window (`Http2Test.keepsResponseThatWaitsBehindAdvancingStreams`).

**`Connection: close`,** found by a model tester of the clients (`closing_connection_truncates_response`). `Http1Protocol` had its own timeout, 20 s from the
last request, which closed the connection once the last chunk was generated, before it was sent. That timeout is deleted: the progress check of `HttpConnection`
also covers a connection whose output has ended (`ClosingConnectionTest`). The tester's script was not kept. A new one reads seven responses of 5 to 8 MB at
100 KB/s: the old code truncated one, the new code none.

**Output in the kernel,** found by a model tester of the fixes for H81 and H82. A keep-alive client that read nothing was closed after 141 s instead of 20 s, with 3.85 MB in the
kernel's send buffer. The sweep now measures that buffer once after the output has paused, so a busy connection pays no system call.
`ArrivalStampTest.closesKeepAliveConnectionAtTransferTimeout` was an expected failure before.

**Lead.** The progress check misses a send queue that is refilled to the same length before every sweep. A unit test with a 64 KB send buffer, one 2 MB write
and an exactly periodic reader lost its connection that way after 20 s. This was not tried on a real cluster.
