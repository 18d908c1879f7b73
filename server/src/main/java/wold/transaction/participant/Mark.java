package wold.transaction.participant;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import wold.transaction.protocol.Command.Resolution;
import wold.transaction.protocol.ItemChange;
import wold.transaction.replica.ShardLeader;

/**
 * The changes of one yes vote or plain write, from their evaluation until the store has them. While PENDING it
 * holds its items: readers may wait for it, and writers never do. Most marks are never looked up, so
 * the changes of a vote stay in its log entry until they are needed.
 */
public sealed class Mark permits Vote {
    final ShardLeader leader;
    /** The index of the entry that holds its changes, or of its record. */
    public final long index;

    public short itemCount;
    public final long createdNanos;
    Resolution resolution = Resolution.PENDING;
    /** The index of the entry that resolved it. */
    long resolvedIndex;
    /** Null until they are needed, and once the store reflects the resolution. */
    @Nullable
    List<ItemChange> changes;
    /** The charge for its changes, or for the items in the reasons of a no vote. */
    int reservedBytes;
    /** Whether it belongs to a large transaction, and so to the budget of large writes whatever its own size. */
    boolean hasAllowance;
    /** Whether it answers a final Prepare, and so belongs to the budget of final votes. */
    boolean isFinal;

    boolean hasGlobalEntry;

    /** The {@link RecentEntries#hashChange} of each change, if this leader has evaluated them during a backfill. */
    long @Nullable [] changeHashes;

    private @Nullable List<Runnable> readers;

    Mark(ShardLeader leader, long index, long createdNanos) {
        this.index = index;
        this.leader = leader;
        this.createdNanos = createdNanos;
    }

    /** Reads fields from every cache line of this object. A subclass has its references first and its booleans last. */
    public long prefetchFields() {
        return index + (changes == null ? 0 : 1);
    }

    /** The mark must be pending, or its resolution unapplied. */
    List<ItemChange> getChanges() {
        if (changes == null) {
            changes = leader.readVoteChanges(index);
        }
        return changes;
    }

    LongStream streamChangeHashes() {
        return changeHashes == null
                ? getChanges().stream().flatMapToLong(change -> RecentEntries.hashChange(change.key(), List.of()))
                : LongStream.of(changeHashes);
    }

    /** Returns whether it holds no item, and has no write that the store lacks. */
    boolean isObsolete() {
        return resolution == Resolution.RELEASED
                || (resolution == Resolution.INSTALLED && leader.isApplied(resolvedIndex));
    }

    public boolean isPending() {
        return resolution == Resolution.PENDING;
    }

    /** Returns whether it is the vote of a record. */
    boolean isRecorded() {
        return false;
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
