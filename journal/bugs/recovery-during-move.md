# A recovery missed or stalled a shard that had moved

**Found by** the simulator (`RandomSplitLossTest`).

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| The plan omitted a shard that had lost two voters, which then never served | It counted the replica of a former voter, which had missed its removal | It counts the voters of the longest log's configuration | `ResetPlanTest.doesNotCountTheReplicaOfAFormerVoter` |
| A reset shard never elected a leader | A new voter with an empty log refused the source's lower disk epoch. The source ignored that notice, whose term was of the earlier generation | An empty replica enters the generation of a candidate | `LostDisksTest.resetAdmitsAFormerVoterThatKnowsHigherEpochsOfTheOthers` |
| The command failed after its reset of the metadata group | A node refused the order for a child before it had read the recovered map | It checks the shard against that map | `SplitLossTest.delaysTheOrderForAnUnknownChildUntilTheNodeHasReadTheMap` |

Each test fails with its fix reverted.

`shard list` also failed while a recovery had reopened two splits of one shard.

**Cost.** `DescribeReplicas` lists the voters of each replica.
