# `cluster recover` skipped a shard with one intact, one empty and one obsolete disk

**Found by** the simulator, in a new case for donors from before an earlier recovery. Not run on real processes.

**Symptom.** The shard never served, and the plan had no order for it.

**Cause.** The empty replica waited for the term of the obsolete one, which drops every message, and so never reported lost disks. The leader kept its role without a quorum, so the plan took the shard for serving.

**Fix.** The plan resets a shard without a complete majority if a replica waits for a term and a voter is obsolete.

**Test.** `SplitLossTest.copiesTheRowsOfALostChildFromAnObsoleteReplicaOfItsParent` failed without the fix.

**Cost.** None. No format has changed.
