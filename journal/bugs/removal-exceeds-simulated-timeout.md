# A simulated removal of three nodes exceeds the liveness timeout

**In the simulator. Found by** seed 20458051 on 95e23716.

**Symptom.** Three nodes were not removed within 60 s. Their last shard was still sending its snapshots, at one chunk per second.

**Cause.** The seed's catch-up window of 1,434 bytes limits the leader to about 9 KB/s, for a replica on each of three new nodes. With a longer timeout, the whole seed passes in 90 virtual seconds.
Only the final wait of a seed allows for such limits, and not the wait for removals.

**Fix.** A longer timeout would weaken the check. The wait for removals now uses `QuiescenceCheck` too, so a seed that needs the allowance must meet the plain timeout in a replay with production's limits.
On aca76f2c with this change, the seed is replayed and passes.
