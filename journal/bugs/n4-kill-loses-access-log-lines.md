# N4: a kill loses lines of the access log without counting them

**Found by** a review of the manual, and shown in the simulator.

**Symptom.** A node answers two reads of a logged table and is killed. Its log has one line, and no `dropped_lines`.

**Cause.** A line is created with the response, and stays in a batch for up to 50 ms. The count of dropped lines was in the process's memory too.

**Fix.** `PendingLineCounter`, a mapped file in `marker_directory`, counts each line from the moment at which it becomes due, before the request executes, until it is stored or reported. The next process reports the remainder. A kill directly after a write counts that batch although it is stored. The metric has that remainder too; the first version omitted it.

A power loss takes that counter and the unsynced lines. The writer now syncs the files before it reports a batch as stored. A start that finds an earlier log but no counter writes a `gap` line, and the counter keeps that obligation through kills and a full disk.
A start also ends a torn last line, so that the next one stays valid. An exact count would need a sync before each logged request, and so would an upper bound once its reserve is used; the log must not delay requests.

**Test.** `AccessLogCrashTest`, and `AccessLogFilesTest` for the syncs, the torn line and a new log. The cases of the gap, the syncs and the metric fail without their fixes. The count after a power loss remains an expected failure. No real power was cut.

**Cost.** One atomic addition for each logged request, on a cache line that all loops share, and up to one sync for each batch on the writer's thread. Neither was measured.
An orderly reboot, and the first start after an upgrade, give a `gap` line too. A kill counts the lines that were written but not yet synced, although they survive.
