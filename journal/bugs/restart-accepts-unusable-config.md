# `cluster restart` stopped a node whose directories were unusable

**Found by** a model tester of the fixes of restarts (`restart_accepts_unusable_config`).

**Symptom.** The node accepted the restart, and could not start again.

**Cause.** The check covered the syntax, the TLS files and the master keys.

**Fix.** It also covers the four directories, and compares the cluster's and the node's identity with the running one.

**Test.** `UnsafeRestartTest.keepsANodeRunningWhoseDirectoryOrIdentityIsInvalid` failed before, for the two directories; the node then stayed down.

**Cost.** None.
