# In a burst, half-closed clients got no response

**Found by** a model tester of combined features (`deferred_half_close_loses_response`). 0.4.0 has it too.

**Symptom.** Up to a third of 300 connections that had shut down their output were closed without a response, although their writes applied.

**Cause.** A decoder that completed deferred input requested another read, which failed because the socket had left epoll.

**Fix.** Once the input has ended, the head of the pipeline drops every request for a read, whichever handler makes it. A tester of the fix found that the decoders of a connection that awaited its admission were added ahead of that handler (`early_half_close_loses_response`), so the start adds it again.

**Test.** `HalfCloseTest.answersAWriteWhoseDecodingWasDeferred` and `answersTheWritesOfABurstOfNewConnections` failed before.

**Cost.** None.
