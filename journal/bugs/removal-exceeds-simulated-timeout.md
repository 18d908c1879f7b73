# A simulated removal of three nodes exceeds the liveness timeout

**Open, in the simulator. Found by** seed 20458051 on 95e23716.

**Symptom.** Three nodes were not removed within 60 s. Their last shard was still sending its snapshots, at one chunk per second.

**Cause.** The seed's catch-up window of 1,434 bytes limits the leader to about 9 KB/s, for a replica on each of three new nodes. With a longer timeout, the whole seed passes in 90 virtual seconds.
Only the final wait of a seed allows for such limits, and not the wait for removals.

**Not changed.** A longer timeout would weaken the check. An equally strict one must replay the seed with production's limits, as `QuiescenceCheck` does.
