# H66: a ledger's index kept its peak size

**Found by** a review, and confirmed by a unit test: after 400,000 tokens had expired, the empty ledger still held 4.8 MB.

**Cause.** Only new records replaced an index. Each shard that had once been hot kept at least 12 bytes per token of its last rebuild, which
the node's other ledgers then lacked until a restart.

**Fix.** An index is also replaced once a new one would be half as large. An idle shard waits until that takes one step, so that it does not hold
two indexes, and its loop's turn, between its rare entries.

**Test.** `TokenLedgerTest.freesTheIndexOfABurstAfterItsExpiry`, seen failing for an idle and for an active shard.

**Cost.** One more rebuild each time a ledger halves.
