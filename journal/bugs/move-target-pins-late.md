# The target of a move in an outage pinned only after 30 s

**Found by** a model tester of quorums. A regression of [the one-sided pins](../pinned-quorums.md#one-sided-pins): 0.4.0 served.

**Symptom.** Site a was absent, and `remove-node b0` moved replicas to b1. A crash of b1 12 s after that command stopped every moved shard until a returned.

**Cause.** A loop measures an absence from the time at which it began to monitor the node, and b1 had shared no shard with a0. A partner's pin replaced that measurement
only in a process that had never reached the absent voter. b1 had reached it for other purposes.

**Fix.** A partner's pin also counts if the loop has suspected the voter ever since it began, or resumed, to monitor it (`Peer.isAbsentSinceMonitoringStart`).
The replica still needs 5 s of absence and every partner's agreement, and no safety rule changed.

**Rejected.** Accepting every partner's pin, as 0.4.0 did. With one failed link, 5 s of loss on the second would then pin both remaining replicas.

**Tests.** `RebootInReplacementTest.commitsAfterTheTargetCrashesAfterAMoveInAnotherSite` failed before, and the tester's script passes.
`PinAvailabilityTest.commitsAfterAShortLinkFailureBesideAPinnedPartner` covers the rejected design.

**Cost.** If the target's partner crashes and the absent site returns, the shard waits for that partner from 5 s after the move on, like any other pinned shard.

[Moves of both remaining replicas](moves-restart-the-outage-timer.md) leave no pinned partner, and needed another fix.
