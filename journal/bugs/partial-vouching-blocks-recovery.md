# With five replicas, a voter that stopped during an outage waited for an absent one

**Found by** a model tester of the fixes. 0.4.0 waits too.

**Symptom.** Two of five voters are absent, and a third gets SIGTERM and reboots. One absent voter returns, and the shards serve. The rebooted voter then waited for the other
without an end, so the next reboot stopped the shards although four voters ran.

**Cause.** The partner that wins the election stops vouching, and the other continues, since it has exchanged no vote with a node outside the pin.
A recovery needs either all partners to vouch, or none.

**Fix.** Once a quorum has replied and confirmed the leader, the voter sends a release to each partner that still vouches, and asks it again. No safety rule changes, since a partner may stop vouching at any time.
Accepting one partner's reply without the pin would not have sufficed if that partner is the absent voter.

**Tests.** `AbsentMemberTest.recoversAVoterThatStoppedInAnOutageAfterOneOfTwoAbsentVotersHasReturned` was an expected failure. `recoversAVoterForWhichOnlyTheLeaderVouches` covers the absent partner,
and `ReplicaModel.runPartialVouchingScenario` fails without the rule. The tester's script passes.

**Cost.** One more query in such a recovery. It needs cluster version 5, like the skip itself.
