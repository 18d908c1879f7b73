# L53: an I/O error of `stat` made a file count as missing

**Found by** a model tester of the operator's tools (`operator/stat_error_quarantines_data`).

**Symptom.** One EIO during a start quarantined an intact disk. If every `stat` failed for a moment, the node formatted over its data without a copy.

**Cause.** `Files.isRegularFile` and `Files.exists` return false after any error.

**Fix.** The listing reads the attributes, and ends the start on any error but ENOENT. The store of format 1, the witness of format 2, the cluster file and the
record of a pending recovery count as absent only if that is certain.

**Test.** `FileDiskTest.omitsNoFileWhoseAttributesAreUnreadable` fails without the fix. The script passes.

**Cost.** Such a start fails, and the supervisor must repeat it.
