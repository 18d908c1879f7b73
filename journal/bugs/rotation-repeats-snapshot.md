# A key rotation made a repair repeat its snapshot

**Fixed before any release.** Found by seed 5024760 on 128635a9: a replica that replaced a destroyed one never caught up.

**Cause.** A rotation must remove old log entries from the scratch file. If any member was suspected, the leader discarded all spilled entries, also those that a reachable learner
needed after its snapshot. Entries from before the rotation that were still in memory were discarded at the next spill. The seed rotated every 2 s, and a snapshot took 9 s. In production each rotation could cost one more snapshot per shard.

**Fix.** The leader discards only the entries that no unsuspected member needs, and entries that may not be spilled stay in memory until that is full.

**Test.** Two in `SpilledLogTest`, and the mutation `PURGE_KEEPS_NEEDED_SPANS`.
