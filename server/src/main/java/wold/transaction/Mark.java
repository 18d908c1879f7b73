package wold.transaction;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wold.transaction.Command.Resolution;

/**
 * The changes of one yes vote or plain write, from their evaluation until the store has them. While PENDING it is an
 * exclusive hold on its items: readers may wait for it, and writers never do.
 */
final class Mark {
    final ShardLeader leader;
    final TailItems.Item[] items;
    final long createdNanos;
    Resolution resolution = Resolution.PENDING;
    /** The index of the entry that resolved it. */
    long resolvedIndex;
    /** Its neighbours in the leader's list. */
    @Nullable
    Mark newer;

    @Nullable
    Mark older;

    private @Nullable List<Runnable> readers;

    Mark(ShardLeader leader, int itemCount, long createdNanos) {
        this.leader = leader;
        this.createdNanos = createdNanos;
        items = new TailItems.Item[itemCount];
    }

    boolean isPending() {
        return resolution == Resolution.PENDING;
    }

    /** Runs {@code reader} at the moment that the mark is resolved, before another writer can take the items. */
    void addReader(Runnable reader) {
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
