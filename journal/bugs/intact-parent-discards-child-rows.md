# An intact parent discards the last rows of a lost child (open)

**Found by** a review, and shown in the simulator.

**Symptom.** A split's child has lost every disk, and a node starts on a copy from before the split. The parent has a quorum, so it catches that replica up, or has it erased if it is no member. `cluster recover` then restarts the child empty.

**Cause.** Neither the parent nor its old replica knows the state of the child.

**Attempt.** A replica that is known to be old accepted no entry until its node had read the current map, and a voter of each child had reported a log, in reply to a `ResetQuery`. It also waited while the map showed a copy from a donor.
The replies arrive on the child's loop, so the loops shared them. Two variants ran in the simulator, with nine nodes:

| a suspected voter of the child counts as | the child's nodes are back, empty | they return empty 10 s after the old disk | they are down with intact disks, and one more voter of the parent fails |
| --- | --- | --- | --- |
| having the rows | all rows recovered | **rows lost** | the parent serves |
| empty | all rows recovered | all rows recovered | **the parent stops** |

Neither has landed. The second stops a shard that needs no recovery. The first depends on the order in which the operator starts the nodes.
It also makes every old disk wait for the metadata group, since its own map lacks the split, and it covers neither grandchildren nor former voters.

**Why no delay is safe.** In the last two columns, the old replica receives the same messages until the child's nodes return, which can take any time. It must keep its rows in one case, and replace them in the other.
Only a second copy does both. That copy needs disk space and a bound on its age, must delay a purge, and must be readable by the recovery. It would be a quarantined state, [which no recovery reads](recovery-ignores-quarantine.md).

**Tests.** `SplitLossTest.copiesTheRowsOfALostChildFromAnOldReplicaOfAnIntactParent` and `copiesTheRowsOfALostChildFromAFormerVoterOfAnIntactParent` are expected to fail.
