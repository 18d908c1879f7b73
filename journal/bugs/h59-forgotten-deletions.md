# H59: a full follower never got the deletions that would have freed its disk

**Found by** a model tester (storage), by reading.

**Symptom.** A paused follower stayed full if the other members had restarted since the deletions. It lost nothing, since it gets every entry once it resumes.

**Cause.** A leader knew of deletions only from a counter in its store's memory, which a restart resets and a snapshot omits.

**Fix.** The row with a shard's applied position also has the index of the last deletion. The earlier row format still decodes.

**Test.** `FullFollowerTest.sendsDeletionsToAFullFollowerAfterTheOtherMembersHaveRestarted` failed before. The script `check_missed_deletions` restarts only one other
member, and passed in one run each with and without the fix.

**Cost.** A few bytes per shard.
