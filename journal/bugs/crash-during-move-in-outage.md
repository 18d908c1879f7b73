# A crash during a move between the remaining nodes waits for the absent site

**Open for crashes. Found by** the tester of [the rebuild](reboot-during-replacement.md), by reading, and reproduced on the simulated network.

**Symptom.** While a is absent, a replica moves from c to e, as after `add-node` or `remove-node`. If b, c or e reboots during the exchange, that shard waits for a.
With round trips of 80 ms, a crash of b, c or e does so during 0.3 to 1.0 s of the move, since e [inherits the duration of the outage](moves-restart-the-outage-timer.md).
The moves after a split are automatic, so a simulator seed can cut the power in that interval.

**Cause.** The only quorum is {b, c}, then {b, c, e}, then {b, e}. The first pin must end before the second step can commit, and the last can start only after it.

**Fixed for shutdowns.** The leader changes no voters while a partner stops, and promotes no stopping learner that the quorum would need. A node that the joint configuration needs waits for its end,
and a learner waits 1 s for a promotion in flight. `RebootInReplacementTest.commitsAfterAShutdownDuringAMoveInAnotherSite` stops each node every 70 ms of the move.

**Attempts for crashes.**

- Keeping the vouching for {b, c} is unsafe: in `ReplicaModel`, commits then reach no partner (`VOUCHING_NEEDS_A_QUORUM`).
- Postponing such moves would make `remove-node` [wait for another site](h32-move-waits-for-other-site.md).
- Not built: all three could vouch for {b, c, e} before they release {b, c}, and likewise at the end. That needs two pins per replica, in the log and in term replies, and pins of learners.

**Test.** `RebootInReplacementTest.commitsAfterACrashDuringAMoveInAnotherSite` is expected to fail.
