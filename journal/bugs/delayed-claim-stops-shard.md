# A delayed message of a lost disk stops a shard during an outage

**Open. Found by** the simulator, with seed 20466352 on 95e23716.

**Symptom.** One shard had no leader for as long as site c was away. No commit was lost, and no answer was wrong.

**Cause.** A rebooted node claimed a new disk epoch in a term query, which the network delayed for 1.6 s. Meanwhile the node lost that disk, and recovered on an empty one with a lower claim.
The query arrived 0.1 s into the outage. Its receiver stored the claim and told the node, which then had to recover again. Without a pin, that needs the absent site, as in H5.

**Not attempted.** The query is the same as one of a second, newer disk that still runs, and that disk must be fenced. The receiver could first ask the sender to confirm its claim, which needs a new exchange and a change of the replica model.

**Test.** `DelayedClaimTest.commitsInAnOutageIfTheClaimArrivesLate` is expected to fail. Its other case passes without the message.
