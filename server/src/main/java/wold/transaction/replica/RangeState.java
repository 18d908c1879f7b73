package wold.transaction.replica;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.item.HashRange;
import wold.runtime.KeyRange;
import wold.runtime.ShardStore;
import wold.transaction.protocol.Command;
import wold.transaction.protocol.CommandCodec;
import wold.transaction.protocol.FieldCodec;
import wold.transaction.protocol.Position;
import wold.transaction.protocol.SplitBatch;
import wold.transaction.replica.AppliedRange.PastSplit;

/** The stored fields of an {@link AppliedRange}, and their transitions. It changes no store and no ledger, so a recovery can advance a copy. */
public final class RangeState {
    static final byte[] ROW_KEY = {0, 0, 0, 0, 9};

    final List<PastSplit> pastSplits = new ArrayList<>();

    /** The key spaces that may have rows above the range. */
    final Set<Integer> keySpaceIds = new TreeSet<>();

    @Nullable
    HashRange range;

    /** The last batch of the latest split, until that is finished. */
    @Nullable
    SplitBatch handover;

    Position session = new Position(0, 0, 0);
    long nextSequence;
    boolean isExpirySuspended;

    /** Is not stored; see {@link #getFirstRepeatedHash}. */
    private long firstRepeatedHash = HashRange.HASH_COUNT;

    /** Passes the state of a new shard if {@code store} has none. */
    public static void loadState(ShardStore store, Consumer<RangeState> callback) {
        store.scan(
                new KeyRange(ROW_KEY, KeyRange.getSuccessor(ROW_KEY)),
                false,
                1,
                Integer.MAX_VALUE,
                rows -> callback.accept(
                        rows.isEmpty()
                                ? new RangeState()
                                : decodeRow(rows.getFirst().value())));
    }

    public @Nullable HashRange getRange() {
        return range;
    }

    public List<PastSplit> getPastSplits() {
        return pastSplits;
    }

    /** Returns the first hash whose rows a finished split has discarded, or {@link HashRange#HASH_COUNT}. After a reset, it can exceed the range's end. */
    public long findDiscardedHash() {
        return pastSplits.stream()
                .limit(pastSplits.size() - (handover == null ? 0L : 1L))
                .mapToLong(PastSplit::splitHash)
                .min()
                .orElse(HashRange.HASH_COUNT);
    }

    /** Returns the first hash of the previewed splits that a reset has added from the map, so that the replica never had their rows. */
    public long getFirstRepeatedHash() {
        return firstRepeatedHash;
    }

    /** Returns whether the shard, as a child, has applied a batch that can have rows. */
    public boolean hasImportedRows() {
        return nextSequence > 1;
    }

    /** Applies what {@code command} does to the range and the splits. A repetition of a suffix of the log ends in the same state. */
    public void previewCommand(long index, ByteReader command) {
        switch (CommandCodec.readType(command)) {
            case SET_RANGE -> applyRange(HashRange.readFrom(command));
            case SPLIT -> {
                Command.Split split = CommandCodec.readSplit(command);
                int splitCount = pastSplits.size();
                applySplit(split, index, split.lastBatch());
                if (pastSplits.size() > splitCount && split.lastBatch().sequence() == SplitBatch.OPENING_SEQUENCE) {
                    firstRepeatedHash =
                            Math.min(firstRepeatedHash, split.childRange().start());
                }
            }
            case IMPORT -> {
                SplitBatch batch = SplitBatch.readFrom(command);
                openSession(batch);
                if (acceptBatch(batch) && batch.inheritedState().length > 0) {
                    applyRange(HashRange.readFrom(new ByteReader(batch.inheritedState())));
                }
            }
            case FINISH_SPLIT -> finishSplit(command.readVarint());
            default -> {}
        }
    }

    /** A range never grows, so the map of a reset cannot undo a split. */
    void applyRange(HashRange newRange) {
        range = range == null || newRange.end() < range.end() ? newRange : range;
    }

    void applySplit(Command.Split split, long index, SplitBatch lastBatch) {
        if (pastSplits.stream().noneMatch(past -> past.child() == split.child())) {
            pastSplits.add(new PastSplit(split.child(), split.childRange().start(), split.timestamp(), index));
        } else if (pastSplits.getLast().child() != split.child()) {
            // A reset repeats the finished splits, and a later one may need its handover.
            return;
        }
        keySpaceIds.addAll(split.keySpaceIds());
        handover = lastBatch;
        applyRange(new HashRange(
                Objects.requireNonNull(range).start(), split.childRange().start()));
    }

    /** Returns whether {@code batch} has started a session. A recovery can change the source shard, whose terms are unrelated. */
    boolean openSession(SplitBatch batch) {
        boolean isNewer = batch.session().shard() != session.shard()
                || Comparator.comparingLong(Position::term)
                                .thenComparingLong(Position::index)
                                .compare(batch.session(), session)
                        > 0;
        if (range != null || batch.sequence() != SplitBatch.OPENING_SEQUENCE || !isNewer) {
            return false;
        }
        session = batch.session();
        nextSequence = 1;
        return true;
    }

    /** Returns whether {@code batch} is the next one. */
    boolean acceptBatch(SplitBatch batch) {
        if (range != null || getNextSequence(batch.session()) != Math.max(1, batch.sequence())) {
            return false;
        }
        nextSequence = batch.sequence() + 1;
        return true;
    }

    long getNextSequence(Position batchSession) {
        return session.equals(batchSession) ? nextSequence : -1;
    }

    /** Returns whether the split with {@code child} was unfinished. */
    boolean finishSplit(int child) {
        if (handover == null || pastSplits.getLast().child() != child) {
            return false;
        }
        handover = null;
        return true;
    }

    byte[] encodeRow() {
        ByteWriter writer = new ByteWriter(64).writeBoolean(range != null);
        if (range != null) {
            range.writeTo(writer);
        }
        FieldCodec.writeList(
                writer,
                pastSplits,
                (target, split) -> target.writeVarint(split.child())
                        .writeVarint(split.splitHash())
                        .writeVarint(split.timestamp())
                        .writeVarint(split.index()));
        FieldCodec.writeList(writer, List.copyOf(keySpaceIds), ByteWriter::writeInt);
        FieldCodec.writePosition(writer, session);
        writer.writeVarint(nextSequence).writeBoolean(isExpirySuspended);
        return (handover == null ? writer : handover.writeTo(writer)).toByteArray();
    }

    static RangeState decodeRow(byte[] row) {
        var reader = new ByteReader(row);
        var state = new RangeState();
        state.range = reader.readBoolean() ? HashRange.readFrom(reader) : null;
        state.pastSplits.addAll(FieldCodec.readList(
                reader,
                source -> new PastSplit(
                        source.readVarint(), source.readVarlong(), source.readVarlong(), source.readVarlong())));
        state.keySpaceIds.addAll(FieldCodec.readList(reader, ByteReader::readInt));
        state.session = FieldCodec.readPosition(reader);
        state.nextSequence = reader.readVarlong();
        state.isExpirySuspended = reader.readBoolean();
        state.handover = reader.hasRemaining() ? SplitBatch.readFrom(reader) : null;
        return state;
    }
}
