# H40: leaders did not return while messages were reordered

**Found by** the simulator.

**Symptom.** Under load, with each message between sites delayed separately by 38 ms, leaders often did not return to a restarted node within 80 to 120 s.

**Cause.** A follower rejects an append that has overtaken another. Until the retransmission was acknowledged, it did not count as caught up.
The site order returns only after a delay during which the site can lead 99% of the shards, and one such moment restarted that delay. It also aborted a
running transfer, which was repeated only after 5 s.

**Fix.** A member that was caught up, or that acknowledged its previous retransmission in time, stays caught up for two reply timeouts after a rejection.

**Tests.** `ReorderedMessagesTest` and `CatchUpLivenessTest.returnsLeadersToARestartedNodeWhileAppendsAreReordered` fail without the fix.

**Cost.** A member that starts to fall behind is noticed up to about 0.7 s later. A transfer to it then times out, and the leader resumes.
