# L43: a finished token was reported as in progress

**Found by** a review, and confirmed in the simulator.

**Symptom.** The resend of a committed token got `TransactionInProgressException` when its leader's replies were lost.

**Cause.** The gateway gave that answer for every transaction that reached its deadline.

**Fix.** It does so only if a leader has reported an attempt, or the silent leader is on its own node. Otherwise the result is unknown, with status 500.

**Not changed.** A coordinator that still lacks a vote answers "in progress", even if a notice or its predecessor has reported the outcome. That attempt
is still running and holds its items, and a successor cannot know what its predecessor reported. Status 500 after every notice or failover would
deny "in progress" to the attempts that are really undecided. `DelayedResendTest.doesNotReportACommittedTokenAsInProgressIfItsCoordinatorLacksAVote` is expected to fail.

**Test.** `DelayedResendTest.doesNotReportACommittedTokenAsInProgressIfItsLeaderDoesNotAnswer` fails without the fix.
`PublishedBugsTest.appliesOnceWhenTheGatewayResendsAfterLostReplies` expected the wrong answer, and now expects the unknown result.

**Cost.** SDKs retry status 500 sooner than "in progress".
