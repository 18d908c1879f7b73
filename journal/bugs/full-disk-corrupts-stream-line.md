# `stream read` wrote a corrupt line after a full disk

**Found by** a model tester of the fixes (`full_disk_corrupts_stream_line`).

**Symptom.** If space was freed just after a write had failed, the output had an invalid line with a newline, and repeated lines.

**Cause.** The buffer keeps all its bytes after a partial write, and the shutdown hook flushed it again.

**Fix.** The output refuses every write after a failed one.

**Test.** `FailStopOutputStreamTest` checks that stream. Only the tester's script covers its use by the command.

**Cost.** None.
