# Two empty disks outvoted the third site during a move

**Found by.** A model tester of replication, on real processes: `replication/joint_move_two_empty_disks`. The new
`RandomDiskLossTest` found a second cause in 3 of 1,000 seeds.

**Symptom.** The shards served without commits that only the two lost disks had held.

**Cause.** The recovery compared the incomplete voters with the joint quorum, but the next configuration commits with a majority
of one half. Second cause: the empty voters checked the newest configuration that any member knew, which can be uncommitted, and
then voted for a candidate with an older one in which they were the majority.

**Fix.** `Configuration.canCommitAlone` counts half of the weight, from two sites, as lost; that also covers even voter counts.
Ballots say whether the voter is incomplete, and a unanimous election applies the same rule to the candidate's configuration. The
script passes.

**Attempts and limits.** The first fix covered only the first cause. `ReplicaModel` has no joint configurations and was not
extended; the random test runs the production classes instead, and passed 20,000 seeds.

**Test.** `LostDisksTest.twoEmptyDisksWaitIfTheSurvivingLogEndsInsideAMove`, `RandomDiskLossTest`.

**Cost.** Such a shard waits for a disk or for `cluster recover`.
