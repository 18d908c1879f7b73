# H61: `cluster status` said that every shard served while every read failed

**Found by** a model tester of the operator's tools (`operator/status_serves_without_quorum`).

**Cause.** A leader keeps its role while a majority answers, even if one of those followers cannot catch up, as with a [full disk](h23-full-disks.md).

**Fix.** A leader that has lacked a caught-up quorum for 5 s, without a commit, reports `QUORUM`. Its `/ready` fails, and the status does not count the shard as serving.

**Test.** `CatchUpStatusTest.leaderWaitsWhileItsOnlyReachableFollowerCannotCatchUp` fails without the fix. The script passes.

**Cost.** One pass over the members in each timeout check. A load balancer avoids that node for its other shards too, as it does during an election.
