# A reboot during the rebuild of a lost node stopped shards

**Found by** a model tester of the fixes. 0.4.0 has it too.

**Symptom.** While the replicas of a lost node moved, a node of another site crashed and rebooted. 22 of 121 shards then waited for the lost node until `--trust-disk`. After SIGTERM, one did.

**Cause.** The joint configuration that promotes the new voter ended all vouching, and permitted no pin. A voter that rebooted before the lost one was demoted needed that one's term.

**Fix.** The pin and the vouching last through every change after which the pin is still a minimal quorum ([the argument and the model](../pinned-quorums.md#moves-during-an-outage)). Three other paths ended them early:

- The new voter counted as a returned one. It now does only once the last step has committed.
- A learner campaigns whenever a leader is lost, which released the pin. It now does only after 5 s without a leader.
- A rebooted replica joined its partner's release before its recovery had used the vouching.

A test of two crashes in turn also showed that a rebooted winner of an election vouched up to 0.2 s after its first commit. It now asks its partners at once.
Shutdowns and [other moves](crash-during-move-in-outage.md) wait for each other.

**Tests.** `AbsentMemberTest.commitsAfterARebootDuringTheReplacementOfADeadVoter` was an expected failure. `RebootInReplacementTest` crashes or stops each partner every 70 ms of the move, and detects ten mutations.
The tester's script passed three times with a crash, and once with SIGTERM. 3,000 simulator seeds from 34,000,000 pass.

**Cost.** It needs cluster version 5. The new voter gets no entries, and the loss of a partner stops the shard, until the move has ended, which is about 0.3 s longer than before.
A crash in the first 30 s of the outage still [waits](h5-reboot-during-site-outage.md), with or without a move.
