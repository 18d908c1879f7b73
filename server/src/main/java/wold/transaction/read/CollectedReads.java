package wold.transaction.read;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wold.transaction.participant.Mark;
import wold.transaction.participant.Vote;
import wold.transaction.protocol.ItemChange;
import wold.transaction.protocol.Position;
import wold.transaction.protocol.Request;

/**
 * The selections of multi-shard reads between their two passes, on one leader in one term. A selection that is
 * missing, because it was written, expired or evicted, fails its second pass.
 */
public final class CollectedReads {
    private static final int MAX_READ_COUNT = 1024;

    static final class CollectedRead {
        final Request.Selection selection;
        /** The write marks that the first pass returned. The reader learns their outcomes from their coordinators. */
        final List<Mark> returnedMarks;

        private final long readId;
        private final Position position;
        private final long deadlineMillis;
        private boolean omitsReports;

        CollectedRead(Request.Collect collect, Position position, List<Mark> returnedMarks, long deadlineMillis) {
            readId = collect.readId();
            selection = collect.selection();
            omitsReports = collect.omitsReports();
            this.position = position;
            this.returnedMarks = returnedMarks;
            this.deadlineMillis = deadlineMillis;
        }
    }

    private final List<CollectedRead> reads = new ArrayList<>();

    void addRead(CollectedRead read) {
        if (reads.size() == MAX_READ_COUNT) {
            reads.removeFirst();
        }
        reads.add(read);
    }

    /** The position tells the first pass that the reader used from a duplicate that was evaluated later. */
    @Nullable
    CollectedRead findRead(long readId, Position position) {
        for (CollectedRead read : reads) {
            if (read.readId == readId && read.position.equals(position)) {
                return read;
            }
        }
        return null;
    }

    void removeRead(long readId) {
        reads.removeIf(read -> read.readId == readId);
    }

    public void recordWrite(byte[] key, Mark mark) {
        if (!reads.isEmpty()) {
            reads.removeIf(read -> read.selection.coversKey(key) && !read.returnedMarks.contains(mark));
        }
    }

    /** Returns whether a new vote should be reported only when it is durable. Its writer never waits for the read. */
    public boolean omitsReport(Vote vote) {
        for (CollectedRead read : reads) {
            for (int index = 0; read.omitsReports && index < vote.items.length; index++) {
                ItemChange change = vote.items[index].change;
                if (change.isWrite() && read.selection.coversKey(change.key())) {
                    return true;
                }
            }
        }
        return false;
    }

    void resumeReports(long readId) {
        reads.forEach(read -> read.omitsReports &= read.readId != readId);
    }

    /** Returns whether none is left. */
    public boolean removeExpired(long nowMillis) {
        reads.removeIf(read -> read.deadlineMillis < nowMillis);
        return reads.isEmpty();
    }
}
