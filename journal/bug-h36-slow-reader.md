# H36: a slow reader loses its response

**Found by** the model tester of the clients (`clients/slow_reader_response_truncated`). **Open.** No fix was attempted.

**Symptom.** A 5.2 MB response that was read at 30 KB/s ended after 4.2 MB.

**Cause.** `HttpConnection` counts only a completely written buffer as progress, and closes after 20 s without one.

**Test.** `ExpandingResponseTest.sendsWholeResponseToSlowReader` is expected to fail.
