package wold.transaction;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The selections of multi-shard reads between their two passes, on one leader in one term. A selection that is
 * missing, because it was written, expired or evicted, fails its second pass.
 */
final class CollectedReads {
    private static final int MAX_READ_COUNT = 1024;

    private record CollectedRead(long readId, Position position, Request.Selection selection, long deadlineMillis) {}

    private final List<CollectedRead> reads = new ArrayList<>();

    void addRead(long readId, Position position, Request.Selection selection, long deadlineMillis) {
        if (reads.size() == MAX_READ_COUNT) {
            reads.removeFirst();
        }
        reads.add(new CollectedRead(readId, position, selection, deadlineMillis));
    }

    /** The position tells the first pass that the reader used from a duplicate that was evaluated later. */
    Request.@Nullable Selection findRead(long readId, Position position) {
        for (int index = 0; index < reads.size(); index++) {
            if (reads.get(index).readId == readId && reads.get(index).position.equals(position)) {
                return reads.get(index).selection;
            }
        }
        return null;
    }

    void removeRead(long readId) {
        reads.removeIf(read -> read.readId == readId);
    }

    void recordWrite(byte[] key) {
        if (!reads.isEmpty()) {
            reads.removeIf(read -> read.selection.coversKey(key));
        }
    }

    /** Returns whether none is left. */
    boolean removeExpired(long nowMillis) {
        reads.removeIf(read -> read.deadlineMillis < nowMillis);
        return reads.isEmpty();
    }
}
