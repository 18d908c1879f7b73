# A node whose clock lagged refused `AT_TIMESTAMP`

**Found by** a model tester of the core (`lagging_clock_refuses_at_timestamp`), in a recorded history.

**Symptom.** With a lag of 20 s, the time of a record that the node had just returned got `ValidationException`, which no SDK retries.

**Cause.** The node compared the time with its own clock, while records are dated by the sites' median.

**Fix.** It takes the later of the two.

**Test.** `StreamClockTest.findsAWallTimeAtANodeWhoseClockIsBehind` failed before.

**Cost.** None.
