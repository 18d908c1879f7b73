# Listing an archive's windows needed a reachable cluster

**Found by** a review. [An earlier fix](earlier-restore-replaces-again.md) had introduced it.

**Symptom.** After the loss of a cluster, `restore` without `--to-time` reported the connection instead of the restorable times.

**Cause.** The command listed the cluster's tables before it looked at its input.

**Fix.** It checks for an archive before it reads the cluster file.

**Test.** `ArchiveTest.listsItsWindowsWithoutACluster` failed before.

**Cost.** None.
