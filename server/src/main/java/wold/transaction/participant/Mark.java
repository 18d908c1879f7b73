package wold.transaction.participant;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wold.transaction.protocol.Command.Resolution;
import wold.transaction.replica.ShardLeader;
import wold.transaction.support.ChainedTable;

/**
 * The changes of one yes vote or plain write, from their evaluation until the store has them. While PENDING it
 * holds its items: readers may wait for it, and writers never do. Only a {@link Vote} is in a table.
 */
public sealed class Mark extends ChainedTable.Entry<Vote> permits Vote {
    static final TailItems.Item[] NO_ITEMS = {};

    final ShardLeader leader;
    /** Empty once the store reflects the resolution. */
    public TailItems.Item[] items = NO_ITEMS;

    public final long createdNanos;
    Resolution resolution = Resolution.PENDING;
    /** The index of the entry that resolved it. */
    long resolvedIndex;
    /** Whether some of its items are in {@link SharedMarks}. */
    boolean holdsSharedMarks;

    /** The charge for its changes, or for the items in the reasons of a no vote. */
    int reservedBytes;
    /** Whether it belongs to a large transaction, and so to the budget of large writes whatever its own size. */
    boolean hasAllowance;
    /** Whether it answers a final Prepare, and so belongs to the budget of final votes. */
    boolean isFinal;

    private @Nullable List<Runnable> readers;

    Mark(int hash, ShardLeader leader, long createdNanos) {
        super(hash);
        this.leader = leader;
        this.createdNanos = createdNanos;
    }

    /** Reads fields from every cache line of this object. */
    long prefetchFields() {
        return hash + resolvedIndex;
    }

    public boolean isPending() {
        return resolution == Resolution.PENDING;
    }

    /** Returns whether it is installed in the tail state although its transaction has not yet committed. */
    boolean isUncommittedInstall() {
        return false;
    }

    /** Runs {@code reader} at the moment that the mark is resolved, before another writer can take the items. */
    public void addReader(Runnable reader) {
        if (!isPending()) {
            reader.run();
            return;
        }
        if (readers == null) {
            readers = new ArrayList<>();
        }
        readers.add(reader);
    }

    void resumeReaders() {
        if (readers != null) {
            readers.forEach(Runnable::run);
            readers = null;
        }
    }
}
