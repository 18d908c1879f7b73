# L52: a node overwrote a volume that was mounted after its start

**Found by** a model tester of the operator's tools (`operator/late_mount_corrupts_disk`).

**Symptom.** Two nodes started on empty mount points, and their volumes were then mounted. Both intact disks were destroyed, and 34 of 200 confirmed items were lost.

**Cause.** `FileDisk` resolves a path for each operation, but locks and recovers the directory only at the start. A new file of the empty state was an existing file of the volume.

**Fix.** `DirectoryIdentity` holds `state/` open. Each operation by name first compares its device and inode, and stops the node if they have changed. Opening a file
checks again afterwards. A deletion or a deallocation is a single call, so a mount in the microseconds after its check can still cost the volume one file.

**Test.** `FileDiskTest.changesNoDirectoryThatHasReplacedItsOwn` fails without the fix. The script passes.

**Cost.** One or two `stat` calls for each file that is opened or deleted.
