# H82: a healthy node reset the HTTP/2 connection of a slow reader

**Found by** a model tester of the clients (`slow_http2_reader_truncated`).

**Symptom.** Go's client, reading a 5.2 MB response at 2 Mbit/s, lost its connection after 5 s and 1.2 MB.

**Cause.** A streamed body queues 192 KB, but a connection stopped reading above 64 KB. The client's window updates stayed unread for 4 s, which made
the connection stale. It closed with 4 MB in the kernel's send buffer, which the reset after the next window update discarded.

**Fix.** An HTTP/2 connection reads until 576 KB of output wait. A stale or idle connection closes only after its output is acknowledged, by the
check that the drain uses ([H78](h78-drain-truncates-responses.md)), or after 20 s without progress.

**Test.** `Http2Test.readsInputWhileStreamedResponsesFillTheSocket` and `ArrivalStampTest.keepsConnectionWhileClientReadsKernelOutput` fail without the fix.
The script passes. Tests that expect a close after one step of their manual clock now wait for the acknowledgement first.

**Cost.** A stalled HTTP/2 client can hold 512 KB more of the HTTP memory budget.

**Two more cases.** A model tester of the fixes for H81 and H82 found two more cases with Node.js at 2 Mbit/s (`slow_http2_reader_streams`). Neither gives a wrong answer.
Each had an expected failure in `ArrivalStampTest`, which now passes. The script was not run again.

- Of 100 `GetItem` of 100 KB with a stream window of 64 KB, 26 succeeded before the node reset the streams (`keepsStreamWhileClientReadsItsWindow`).
  `isStalledSince` counted 20 s from when a stream's data is queued, not delivered. Counting the connection's progress instead would keep an abandoned stream and
  its memory for as long as the connection is busy. Each stream now keeps its offset in the output, and its timeout starts once the client's host has acknowledged that offset. TLS only makes this estimate late.
- Of 3,000 `GetItem` of 2 KB, about 550 got status 503, with `GOAWAY` (`servesRequestWhileClientReadsUnstreamedOutput`). Unstreamed responses ignore the streaming
  quota, so the output exceeds 576 KB, reads stop and the connection becomes stale. Bodies now wait in their streams while 384 KB are unsent, as they do for a closed window, under the same memory budget. The staleness check must stay, because it keeps a delayed write from starting.
