# `cluster recover` waited silently for an obsolete replica

**Found by** a model tester of the fixes (`recovery_waits_for_obsolete_voter`).

**Symptom.** All shards served, but the command neither returned nor printed anything. Its timeout is 24 hours.

**Cause.** It waited for every voter to catch up. One had a disk from before an earlier recovery, in a shard that needed no reset, and never would.

**Fix.** It fails, and names the node and the remedy. A second run completes the recovery. It erases no such replica, which may hold the only copy of commits.

**Test.** `DisasterRecoveryTest.namesAVoterWhoseObsoleteDiskCannotCatchUp` timed out before.

**Cost.** None.
