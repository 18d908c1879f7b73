# A repeated backup succeeded in a directory whose parent was never synced

**Found by** a review of [the directory syncs](n3-directories-not-synced.md).

**Symptom.** In a parent that is writable but not readable, `backup` created its output directory and failed with a bare `AccessDeniedException`. A repetition accepted the empty directory, and so skipped the sync.

**Cause.** A directory can only be synced through a descriptor that is open for reading.

**Fix.** `Directories` refuses such a parent before it creates anything, and names the permission. That also covers archives, the access log and the commands' other files.

**Test.** `BackupDirectoryTest.createsNoDirectoryInAParentThatItCannotSync` failed before.

**Cost.** 0.4.0 wrote a backup there. Now the parent needs read permission.
