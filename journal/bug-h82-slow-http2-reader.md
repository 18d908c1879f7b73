# H82: a healthy node reset the HTTP/2 connection of a slow reader

**Found by** a model tester of the clients (`slow_http2_reader_truncated`).

**Symptom.** Go's client, reading a 5.2 MB response at 2 Mbit/s, lost its connection after 5 s and 1.2 MB.

**Cause.** A streamed body queues 192 KB, but a connection stopped reading above 64 KB. The client's window updates stayed unread for 4 s, which made
the connection stale. It closed with 4 MB in the kernel's send buffer, which the reset after the next window update discarded.

**Fix.** An HTTP/2 connection reads until 576 KB of output wait. A stale or idle connection closes only after its output is acknowledged, by the
check that the drain uses ([H78](bug-h78-drain-truncates-responses.md)), or after 20 s without progress.

**Test.** `Http2Test.readsInputWhileStreamedResponsesFillTheSocket` and `ArrivalStampTest.keepsConnectionWhileClientReadsKernelOutput` fail without the fix.
The script passes. Tests that expect a close after one step of their manual clock now wait for the acknowledgement first.

**Cost.** A stalled HTTP/2 client can hold 512 KB more of the HTTP memory budget.

**Not examined.** A stream is reset after 20 s without window. By the code, that includes a stream whose data waits for as long behind others in the kernel.
