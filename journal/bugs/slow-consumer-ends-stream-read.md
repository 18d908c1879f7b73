# `stream read` exited as idle while its consumer was slow

**Found by** a model tester of the clients (`slow_consumer_ends_stream_read`).

**Symptom.** With `--idle-seconds 5` and a consumer that paused for 8 s, the command printed 60 of 75 transactions, and exited with status 0. Its saved position was right.

**Cause.** The time for which the flush blocked counted as idle.

**Fix.** Only the time in consecutive empty polls counts, and a poll that takes twice its timeout starts the count again.

**Failed attempts.** Model testers of the fixes showed the same exit after a pause of the process when every poll counted whole (`paused_reader_exits_idle`), and after a pause in the last second when each counted for at most its timeout (`late_pause_exits_idle`).

**Test.** `ExamplesClusterTest.excludesABlockedOutputFromTheIdleTimeOfStreamRead` and `excludesAPauseOfStreamReadFromItsIdleTime` failed before. `StreamIdleTimeTest` checks the restart of the count.

**Open.** A pause that makes the last poll take up to 2 s still ends the command without the transactions of that pause (`short_pause_exits_idle`). The position stays right.
No duration tells such a pause from a slow poll. The exit would have to wait until the position has passed the cluster's time. `StreamIdleTimeTest` has the expected failure.

**Cost.** None.
