package wold.transaction.participant;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import org.agrona.collections.Long2LongHashMap;

/** When a leader last installed a change of each global index entry. It exists only while a backfill writes to the shard. */
public final class RecentEntries {
    private static final Hasher64 HASHER = Hashing.xxh3_64();

    private Long2LongHashMap timestampsByHash = new Long2LongHashMap(Long.MIN_VALUE);
    private Long2LongHashMap olderTimestampsByHash = new Long2LongHashMap(Long.MIN_VALUE);

    /** Every change with a higher commit timestamp is recorded. */
    private long horizonTimestamp;

    private long rotationTimestamp;
    private boolean wasQueried;

    public RecentEntries(long lastTimestamp) {
        horizonTimestamp = lastTimestamp;
        rotationTimestamp = lastTimestamp;
    }

    /** {@code timestamp} is an upper bound of the commit timestamp. */
    void recordChange(byte[] key, long timestamp) {
        timestampsByHash.put(HASHER.hashBytesToLong(key), timestamp);
    }

    public boolean coversChangesAfter(long timestamp) {
        wasQueried = true;
        return timestamp >= horizonTimestamp;
    }

    /** Needs {@link #coversChangesAfter}. */
    public boolean mayHaveChangedAfter(byte[] key, long timestamp) {
        long hash = HASHER.hashBytesToLong(key);
        return timestampsByHash.get(hash) > timestamp || olderTimestampsByHash.get(hash) > timestamp;
    }

    /** Forgets the changes before the previous call. Returns whether a backfill has used this object since then. */
    public boolean expireChanges(long lastTimestamp) {
        olderTimestampsByHash = timestampsByHash;
        timestampsByHash = new Long2LongHashMap(Long.MIN_VALUE);
        horizonTimestamp = rotationTimestamp;
        rotationTimestamp = lastTimestamp;
        boolean isUsed = wasQueried;
        wasQueried = false;
        return isUsed;
    }
}
