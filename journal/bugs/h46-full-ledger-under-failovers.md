# H46: a full ledger did not drain under failovers

**Found by** a review, and confirmed in the simulator.

**Symptom.** With a failover every 9 s, writes were still throttled after 15 minutes.

**Cause.** A shard without writes logged its clock every 10.6 s, and a failover loses the time since the last entry. A full ledger admits no writes.

**Fix.** While its node's ledger is full, a leader logs the clock every second.

**Test.** `LargeOutcomeTest.drainsAFullLedgerAlthoughNoLeaderServesForTenSeconds` fails without the fix.

**Cost.** One log entry per shard and second in that state.
