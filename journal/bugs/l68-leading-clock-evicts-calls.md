# L68: one call from a clock that was ahead erased the record of executed calls

**Found by** a model tester of the fix for L63 (`leading_clock_purges_executed_calls`).

**Symptom.** One host's clock was an hour ahead for 2 s, and a client there made a call. The SDK's retry of an executed `DeleteTable` then deleted the recreated table,
a copy of `UpdateTimeToLive` enabled expiry again, and a revoked key id was recreated.

**Cause.** `ExecutedCalls` dropped every call that was dated over 20 minutes before the newest one, and only the receiving node's clock checks that date.

**Fix.** No date evicts a call. The map keeps the last 512.

**Test.** `DelayedTableRequestTest.keepsNewerTableAfterAnotherCallThatIsDatedAnHourAhead` failed before.

**Cost.** The record stays at 7 KB once it is full.
