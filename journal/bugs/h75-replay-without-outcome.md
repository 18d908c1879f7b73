# H75: a gateway ignored the leader's answer to a replay

**Found by** the simulator, with seed 2,624,888 on commit cc61de9: a committed token got no outcome for 60 s.

**Cause.** Since the fix of L8, a leader refuses the replay of a commit that names a deleted table, so that the gateway refreshes its catalog. The router ignores each refusal
once it has resent a write, because the earlier copy may still apply. Where a round trip took longer than the resend interval, every request therefore timed out with status 500,
until the node's catalog was current.

**Fix.** The router passes this refusal of a transaction on. The gateway repeats the request only under a client's token, and only once. Otherwise it answers 500, because the
transaction may have committed. Before, a second such refusal became `ResourceNotFoundException`.
The model tester of the core showed that on real processes of commit 859e992 (`replay_during_two_deletions`, 3 of 3 runs). With the fix, its 292 resends got the commit or 500.

**Test.** `TokenSchemaTest.replaysCommitOverSlowLinkThroughGatewayThatMissedTheDeletion` and `ItemApiTest.reportsUnknownOutcomeIfTheTableOfAnAttemptWasDeleted` fail without the fix.
The simulator's history now records this refusal as an unknown outcome, which is what it means.

**A regression,** which the model tester of this fix found by reading it. If the refresh failed, or the repeated request was refused, the client got "not started" for a
transaction that may have committed. The call now remembers that refusal, and answers 500. `ItemApiTest.reportsNoRefusalAfterTheTableOfAnAttemptWasDeleted` failed before.

**Cost.** None measured: the change affects only that refusal.
