# Moving the access log's files suppressed its `gap` line

**Found by** a model tester, as a lead, and shown in a unit test.

**Symptom.** If every file was moved away before a reboot, the next start wrote no `gap` line.

**Cause.** A directory without a log file counted as a new log.

**Fix.** Only an absent directory does.

**Test.** `AccessLogFilesTest.reportsAGapAfterEveryFileWasMovedAway` failed before. The new log of `reportsAGapOnItsOwnLineUnlessTheLogIsNew` now has no directory.

**Cost.** A node's first start writes a `gap` line if the operator has created the directory.

**Limit.** Moving the directory itself still suppresses the line.
