# A delayed message of a lost disk stops a shard during an outage

**Found by** the simulator, with seed 20466352 on 95e23716.

**Symptom.** One shard had no leader for as long as site c was away. No commit was lost, and no answer was wrong.

**Cause.** A rebooted node claimed a new disk epoch in a term query, which the network delayed for 1.6 s. Meanwhile the node lost that disk, and recovered on an empty one with a lower claim.
The query arrived 0.1 s into the outage. Its receiver stored the claim and told the node, which then had to recover again. Without a pin, that needs the absent site, as in H5.

**Fix.** A term query names the latest epoch in which its sender knows the node to have been current. A member that knows a later one neither stores nor answers a new claim, and tells the sender that epoch.
A disk that still runs then claims again, as it would have after the answer, so no recovery takes longer. A recovering disk's acknowledgements carried the same claim; the leader now drops them until a query has stored it.
The safety rule is unchanged: a member stores a claim before it answers. 0.5.0 ignores the new fields, so they need no cluster version.

**Rejected.** A confirmation of each claim costs every reboot a round trip, and the confirmation can be delayed as well.

**Limit.** A claim that arrives while the next disk is still recovering restarts that recovery. If an outage begins just then, it waits as in H5.

**Test.** `DelayedClaimTest.commitsInAnOutageIfTheClaimArrivesLate` failed before, for each of the two messages. The seed passes on aca76f2c with this change.
