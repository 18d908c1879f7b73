# Moves of both remaining replicas restarted the 30 s before a pin

**Found by** the simulator (seed 20139262 of a1cf2813). It was the open part of [an earlier bug](move-target-pins-late.md).

**Symptom.** A node lost power 34 s into a site outage, and its replica of one shard then waited with `TERM_OF_MEMBER` for the absent site.

**Cause.** That shard was the child of a split, and the controller had moved both of its remaining replicas 6 to 9 s earlier. Neither target shared a shard with the absent voter,
so each measured the absence from its move, and neither had a pinned partner.

**Fix.** A member answers the term query of a learner with an `AbsenceNotice` for each voter that it suspects: the duration of the absence, or at least 30 s if it is pinned.
The learner's loop adds that to its own measurement, if it has suspected the voter ever since it began to monitor it. A pin still needs every partner's agreement, and no safety rule depends on its time.

**Rejected.** Remembering an earlier partner's pin needs no message, but a second move can start before that partner has pinned, and it ignores moves in the first 30 s.

**Tests.** `RebootInReplacementTest.commitsAfterACrashAfterMovesInBothOtherSites` and `commitsAfterACrashAfterMovesFromRestartedNodes` fail without it (`TARGET_RESTARTS_ABSENCE`). Two more tests
there show that a short outage pins nothing. With only this change, the seed has the same schedule until the first move, and passes.

**Cost.** A new message, which needs cluster version 5. If all notices are lost, the target measures as before. If its partner crashes and the absent site returns, the shard waits for that partner from the end of the move on.
[A crash during the move itself](crash-during-move-in-outage.md) is still open.

**A gap in that fix.** A model tester of the fixes showed that a target forgot the absence if its snapshot lasted over 5 s (`slow_move_loses_absence`). Until it has the log, it monitors the shard's initial voters,
and a loop drops its measurement of a node that no replica monitors. The target now monitors each noticed node until it is a voter. `commitsAfterACrashAfterSlowMovesInBothOtherSites` failed before.
