# H65: a full follower never freed expired outcomes

**Found by** a review, and confirmed in the simulator. It was not run on real nodes.

**Cause.** A leader pauses a full follower unless it lacks a deletion, and deletions in table 0 did not count. A ledger expires by log entries, so
a follower whose disk the outcomes had filled kept them, and stayed paused.

**Fix.** A ledger reports a deletion whenever its stored size has halved, by at least 64 KiB. Counting every expired row was rejected: under steady load
no follower would stay paused, although expiry frees nothing then.

**Tests**, seen failing without the fix: `LargeOutcomeTest.expiresOutcomesOnAFullFollower`, by the log and by a snapshot, and
`TokenLedgerTest.reportsExpiryAsADeletionOnlyIfTheLedgerShrinks`.

**Cost.** While a ledger drains, its full follower catches up once per halving. It can keep 64 KiB of expired outcomes per shard.
