# cluster recover discarded intact disks and reused a generation

**Found by.** Model testers: `replication/recover_ignores_stopped_holders`, `leads/recovery_reuses_generation`.

**Symptom.** Shards restarted empty while their holders were only stopped, and a returning holder erased its rows. After two
recoveries, a disk from between them replaced confirmed items.

**Cause.** The plan required only the desired voters. A removal notice of a later generation erased a replica. The generation came
only from the surviving disks.

**Fix.** The plan requires every node that can hold replicas, by the newest map or `cluster.json`, and names the replicas that it
replaces. A replica of an earlier generation becomes obsolete on a removal notice. The command syncs the generation to
`recovery-generation` in its directory before it sends an order, and exceeds that and the generation of every shard. Both scripts
pass.

**Attempts and limits.** A generation can still repeat if the operator's directory is rolled back along with every disk and
witness that knew it.

**Test.** `ResetPlanTest`, `LostDisksTest.replicaFromBeforeAResetKeepsItsLogAlthoughItIsNoLongerAMember`,
`DisasterRecoveryTest.neitherFoundsTheClusterAgainNorReusesAGenerationAfterAllStateIsLost`.
`ResetPlanTest.exceedsAGenerationThatNoDiskRemembers` fails if the plan ignores the recorded generation.

**Cost.** A recovery also needs the nodes that hold no affected shard.

**Regression.** The model tester of this fix interrupted the command after the source's reset
(`check-replication/interrupted_recover_not_repeatable`). Further runs planned nothing: the source and an empty voter counted as a majority,
although the first election needs the obsolete voter too. The source would refuse a new generation, so the plan now repeats the order of a
generation that has had no leader. `ResetPlanTest.repeatsTheOrderThatAnObsoleteVoterMissedOnlyBeforeTheFirstElection` failed before that.
