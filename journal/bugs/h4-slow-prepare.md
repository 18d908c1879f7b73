# H4: a slow Prepare never ended its token

- **Found by** the journal of the previous round, and shown on real processes by the model tester for stress (`stress/h4_slow_prepare_starves_token`): no outcome in 60 s for 3.9 MB at 1 MB/s.
- **Cause.** Every later attempt was abandoned after 2.8 s, and copies of its `Prepare` filled the link.
- **Fix.** The timeout doubles with each attempt that it ends, up to 90 s. A large `Prepare` or `Submit` is repeated to the same leader only after 2 s per MB.
- **Rejected.** No timeout at all: attempts that wait for each other's memory need one.
- **Test.** `ProgressTest.commitsWhenEachVoteArrivesAfterTheSecondAttemptsTimeout` fails on the old code. The script commits after 23 MB on the link.
  `LargeItemTest.sendsNoCopyOfALargePrepareThatMayStillBeInTransit` fails without the longer resend interval.
- **Cost.** While a participant does not answer, a token that its client keeps resending holds its other items for longer. A dropped large message is repeated later.
  A new coordinator starts again at 2.8 s.

The model tester of this fix found that a shard without a quorum doubled the timeout too, which kept a healthy item pending for 18 s.
It no longer grows while a missing vote's shard has no leader (`PartialOutageTest`).
