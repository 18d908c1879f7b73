# An orderly stop lost access log lines behind a slow sync

**Found by** a model tester of the fixes (`orderly_stop_loses_log_lines`). Syncing the log caused it.

**Symptom.** With syncs of 1.5 s, three stops lost the lines of 438 confirmed transactions, which were counted as dropped.

**Cause.** The drain did not wait for the log.

**Fix.** It waits for unfinished lines as for requests, within the same 5.5 s.

**Test.** `AccessLogTest.countsTheLinesForWhichAStopWaits` covers the count; only the script covers the wait.

**Cost.** A stop takes up to two syncs longer.
