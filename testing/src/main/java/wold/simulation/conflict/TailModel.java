package wold.simulation.conflict;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteReader;
import wold.transaction.protocol.Command;
import wold.transaction.protocol.ItemChange;
import wold.transaction.protocol.Operation;
import wold.transaction.protocol.OperationRecord;
import wold.transaction.protocol.Position;
import wold.transaction.replica.ShardState;

/** The pending votes, unresolved records and installed values of one leader, derived from its entries alone. */
final class TailModel {
    record PendingVote(Position attempt, boolean isInherited, List<ItemChange> changes) {}

    static final class Item {
        final List<PendingVote> votes = new ArrayList<>(1);

        /** The indexes of the unresolved records, in log order. */
        final List<Long> recordIndexes = new ArrayList<>(0);

        /** The index of the vote that was installed last, or 0. */
        long installedVoteIndex;

        /** The last write that this leader has installed. */
        @Nullable
        ItemChange lastWrite;

        private int writeMarkCount;

        boolean hasWriteMark() {
            return writeMarkCount > 0;
        }
    }

    private final Map<ByteBuffer, Item> itemsByKey = new HashMap<>();
    private final Map<Long, PendingVote> votesByIndex = new HashMap<>();
    private final Map<Long, OperationRecord> recordsByIndex = new HashMap<>();

    private long lastInheritedIndex;

    /** Starts from the {@code state} that the leader inherits. */
    TailModel(ShardState state) {
        for (ShardState.StoredVote stored : state.listVotes()) {
            if (stored.resolution() == Command.Resolution.PENDING) {
                Command.Vote vote = stored.vote();
                addVote(stored.index(), new PendingVote(vote.attempt(), true, decodeChanges(vote.changes())));
            }
        }
        for (ShardState.StoredRecord stored : state.listRecords()) {
            addRecord(stored.index(), stored.record());
            lastInheritedIndex = stored.index();
        }
    }

    boolean hasRecords() {
        return !recordsByIndex.isEmpty();
    }

    boolean hasRecordOf(Position attempt) {
        return recordsByIndex.values().stream().anyMatch(record -> attempt.equals(record.attempt()));
    }

    boolean isInheritedRecord(long index) {
        return index <= lastInheritedIndex;
    }

    static List<ItemChange> decodeChanges(byte[] changes) {
        return ItemChange.decodeAll(new ByteReader(changes));
    }

    Item getItem(byte[] key) {
        return itemsByKey.computeIfAbsent(ByteBuffer.wrap(key), _ -> new Item());
    }

    void addVote(long index, PendingVote vote) {
        votesByIndex.put(index, vote);
        for (ItemChange change : vote.changes) {
            Item item = getItem(change.key());
            item.votes.add(vote);
            item.writeMarkCount += change.isWrite() ? 1 : 0;
        }
    }

    /** Returns null unless the vote at {@code index} was pending. */
    @Nullable
    PendingVote resolveVote(long index, boolean isInstalled) {
        PendingVote vote = votesByIndex.remove(index);
        if (vote == null) {
            return null;
        }
        for (ItemChange change : vote.changes) {
            Item item = getItem(change.key());
            item.votes.removeIf(other -> other.attempt.equals(vote.attempt));
            item.writeMarkCount -= change.isWrite() ? 1 : 0;
            item.installedVoteIndex = isInstalled ? index : item.installedVoteIndex;
        }
        installChanges(isInstalled ? vote.changes : List.of());
        return vote;
    }

    void installChanges(List<ItemChange> changes) {
        for (ItemChange change : changes) {
            if (change.isWrite()) {
                getItem(change.key()).lastWrite = change;
            }
        }
    }

    void addRecord(long index, OperationRecord record) {
        recordsByIndex.put(index, record);
        record.operations()
                .forEach(operation -> getItem(operation.key()).recordIndexes.add(index));
    }

    OperationRecord removeRecord(long index) {
        OperationRecord record = Objects.requireNonNull(recordsByIndex.remove(index));
        for (Operation operation : record.operations()) {
            getItem(operation.key()).recordIndexes.remove(Long.valueOf(index));
        }
        return record;
    }
}
