# A failed rotation erased confirmed lines of the access log

**Found by** a model's reading of the JDK's `FileHandler`.

**Symptom.** In a directory that had become unwritable, 35 lines were confirmed, 5 remained, and none was counted as dropped. The sync also used a new descriptor, to which Linux need not report an earlier write's error.

**Cause.** `FileHandler` ignores a failed rename, truncates the file, and hides its descriptor.

**Fix.** `RotatingLogFile` appends and syncs through one descriptor, and never truncates. After a failed rotation, lines are counted as dropped until one succeeds. A rotation stops at the first free index, so its repetition deletes nothing more.

**Rejected.** Another logging library. The log must learn for each batch whether it is durable, and working around an appender took more code than this writer has.

**Tests.** `AccessLogFilesTest.keepsConfirmedLinesWhileRotationsFail` and `syncsThroughTheDescriptorThatHasWritten` failed before.

**Cost.** None.
