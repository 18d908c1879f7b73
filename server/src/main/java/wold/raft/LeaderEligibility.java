package wold.raft;

import wold.codec.ByteReader;
import wold.codec.DecodingException;

/**
 * How much a loop's machine would delay the clients of its leaders, from least to most. Each acknowledgement states the
 * follower's value, and a leader compares it with its own (journal/slow-leaders.md).
 */
public enum LeaderEligibility {
    ELIGIBLE,
    /** The loop often waits for a core, but keeps up. */
    CONTENDED,
    /** Its commits need two followers, and its election takes several slow syncs. */
    SLOW_DISK,
    /** Requests wait because the loop gets too little CPU time. */
    STARVED,
    /** It refuses writes. */
    FULL_DISK,
    /** A disk operation is overdue, so it may neither read nor apply. */
    BLOCKED_DISK;

    private static final LeaderEligibility[] VALUES = values();

    public static LeaderEligibility readFrom(ByteReader reader) {
        int ordinal = reader.readByte();
        if (ordinal < 0 || ordinal >= VALUES.length) {
            throw new DecodingException("unknown leader eligibility=" + ordinal);
        }
        return VALUES[ordinal];
    }

    public static LeaderEligibility selectWorse(LeaderEligibility first, LeaderEligibility second) {
        return first.isWorseThan(second) ? first : second;
    }

    public boolean isWorseThan(LeaderEligibility other) {
        return compareTo(other) > 0;
    }

    /** Returns whether clients would notice the difference from {@link #ELIGIBLE}. */
    public boolean isSlow() {
        return isWorseThan(CONTENDED);
    }
}
