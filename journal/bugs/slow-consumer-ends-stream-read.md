# `stream read` exited as idle while its consumer was slow

**Found by** a model tester of the clients (`slow_consumer_ends_stream_read`).

**Symptom.** With `--idle-seconds 5` and a consumer that paused for 8 s, the command printed 60 of 75 transactions, and exited with status 0. Its saved position was right.

**Cause.** The time for which the flush blocked counted as idle.

**Fix.** Only the time in consecutive empty polls counts, and of each at most its timeout. A model tester of the first fix, which lacked that limit, showed the same exit after a pause of the process (`paused_reader_exits_idle`).

**Test.** `ExamplesClusterTest.excludesABlockedOutputFromTheIdleTimeOfStreamRead` and `excludesAPauseOfStreamReadFromItsIdleTime` failed before.

**Cost.** None.
