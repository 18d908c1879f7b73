# L66: `cluster recover` executed a plan from before its wait

**Found by** a model tester of the recovery fixes, on real processes.

**Symptom.** The lost disks returned during the wait of 22 minutes, committed transactions, and were lost again. The command reset
their shards at the original time, and resends of those transactions applied twice.

**Cause.** It slept once, and then executed its first plan.

**Fix.** After each wait it reads `cluster.json` and plans again. Disks change only with a restart of their node, and the wait follows
from the lowest uptime, so it starts again. The command fails if the new plan resets or empties further shards, which the operator
has not accepted. `restore` is not affected: its wait counts from a time at which the backup existed, and its checks follow the wait.

**Limit.** An old machine that runs beside its replacement restarts no wait. The manual requires that it stays off.

**Test.** `DisasterRecoveryTest.waitsAgainIfTheDisksCommitDuringTheWaitAndAreLostAgain` and `changesNothingIfTheLastDiskIsLostDuringTheWait`
fail without the fix. On six processes whose disks returned after 13 minutes, the old command reset the shards, and resends after 534 s updated
26 of 120 items twice. The new command, on the same cluster, started a second wait of 811 s.

**Cost.** 3 s for the second plan. Any restart of a node during the wait starts the 22 minutes again.

**A gap of that fix,** found by its model tester (`recover_switches_to_older_source`). If the accepted source lost its volume during the wait, the new plan restarted the same shards
from an older replica. The command now also fails if a source's log is older than before. `changesNothingIfOnlyAnOlderReplicaRemainsAfterTheWait` failed without that check, which has no cost.
