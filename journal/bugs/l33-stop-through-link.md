# L33: cluster stop through a symbolic link stopped nothing

**Found by.** A model tester of the operator's tools: `operator/cluster_stop_symlink`.

**Symptom.** It printed "Stopped." while three nodes ran.

**Cause.** A node's process was recognized by the text of its configuration path.

**Fix.** The directory is compared by file identity, with that of the process's argument or, for a renamed directory, of its open
log.

**Test.** `NodeCommandsTest.stopsANodeThroughAnotherPathOfItsDirectory`.

**Cost.** None.
