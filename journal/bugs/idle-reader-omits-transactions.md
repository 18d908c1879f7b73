# `stream read --idle-seconds` exited without confirmed transactions

**Found by** a review of the rule that discounted long polls as pauses.

**Symptom.** After a pause of under 2 s at the end of its idle time, the command exited with status 0, without what had committed meanwhile. A slow or leaderless shard had the same effect.

**Cause.** It measured the time without output, which says nothing about what was read.

**Fix.** It exits once every shard has answered a request from after the idle time with an empty page, and no record is undelivered. Such a page follows every confirmed write.
The rule for pauses is deleted.

**Rejected.** A target for the resolved timestamp. Without the right `backup`, a reader gets only one node's clock, which can lag a confirmed commit.

**Test.** `ExamplesClusterTest.printsEveryTransactionThatWasConfirmedBeforeTheIdleTimeOfStreamReadEnds` failed before.

**Cost.** Up to one more second before the exit.
