# A local `cluster restart` waited beyond its timeout

**Found by** a model tester, as a lead, and shown on real processes.

**Symptom.** A node returned on a port that `cluster.json` did not name. With a timeout of 15 s, the command still waited after almost five minutes.

**Cause.** It started the node as `start-node` does, which waits for the port without a limit, because a start can convert data.

**Fix.** It launches the process once, and polls it under its own timeout, as for a deployed node. It still fails with the end of the log if the process exits.

**Test.** `RollingRestartTest.limitsTheWaitForALocalNodeToItsTimeout` did not end without the fix.

**Cost.** A local node whose start takes longer than `--timeout-seconds` now ends the command, and continues to start.
