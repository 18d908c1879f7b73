# A leader with a slow disk stops with an index out of bounds

**Fixed before any release.** Found by seeds 9000503 and 9000801 on 5179f337, two of 2,000.

**Cause.** Since any two sites commit an entry, a leader can apply and spill entries that it has not synced. `Leader.isAcceptingWork` bounded the unsynced bytes
by reading the offset of the last synced entry, which the array's compaction had discarded. It reads offsets only in an array of over `maxUncommittedBytes`, which is 8 MiB by default.

**Options.** Clamping the index to the log's base removes the bound, because spilling moves the base. Refusing work once the base passes the synced index would
refuse it after 1 MiB. The leader now has the follower's bound: the loop's unsynced bytes, which are the memory at stake.

**Test.** `SyncOverlapTest.acceptsWorkUpToItsMemoryLimitAfterItHasSpilledUnsyncedEntries`. Its first four versions passed without the fix, because the array was too small, or was not compacted.
