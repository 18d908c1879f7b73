# `cluster restart` stopped a node whose first secret was edited

**Found by** a model tester of the operator's tools.

**Symptom.** After `secret_access_key` was overwritten in `cluster.toml`, the first node stopped, and each start ended with a stack trace.

**Cause.** `RestartCheck` lacked the start's comparison of that secret with the stored map.

**Fix.** Both call `MapFiles.checkSecrets`, and a start reports the mismatch without a stack trace. A reading of the start's other refusals found one more that a configuration causes, so the check also binds the listening addresses.
It cannot run the start itself, which locks and writes the directories that the running node holds.

**Test.** `UnsafeRestartTest.keepsANodeRunningWhoseDirectoryOrIdentityIsInvalid` has the secret, and `keepsANodeRunningThatCouldNotListen` the address.

**Cost.** None.

**Script.** `restart_accepts_changed_secret`
