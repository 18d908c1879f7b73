# A recovery restarted a shard empty, although its grandparent had the rows

**Found by** a review, and shown in the simulator and on real processes (`recovery_empties_grandchild`).

**Symptom.** A shard survived from before its split, and its child from after a further split whose child was lost. The recovery restarted that grandchild empty, and deleted its rows from the grandparent.

**Cause.** Rows moved only from a parent to its child, and the plan compared only those two with the map. The same assumption, that the map and both sides are in about the same phase,
caused [a range without a shard](recovery-lacks-split.md) and [a child that waited for ever](recovery-child-waits.md).

**Fix.** `SplitRecovery` derives the state of every split from the longest surviving logs. A split names its source shard, which may be any ancestor.

**Tests.** `SplitLossTest.copiesTheRowsOfALostGrandchildFromItsGrandparent` failed before. `RandomSplitLossTest` gives each node its current disk, an empty one or an image from a phase of a split or a move,
for each set of lost sites. It checks the rows of each shard's longest log, their ledger records, and a stream of later writes.

**Limits.** See [the rows of shorter logs](recovery-ignores-older-replica.md).

**Cost.** One byte per split in map format 5, so the fix needs `finalize`. `DescribeReplicas` reads the log of each replica without a leader.
