package wold.transaction.replica;

import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import wold.item.HashRange;
import wold.item.KeyLayout;
import wold.ledger.TokenLedger;
import wold.runtime.ShardStore;
import wold.transaction.protocol.Command;
import wold.transaction.protocol.Position;
import wold.transaction.protocol.SplitBatch;

/** The hashes that a shard owns according to its own log, and its part in splits. The range table of the cluster map only routes. */
public final class AppliedRange {
    /** The shard has given the hashes from {@code splitHash} on to {@code child}. */
    public record PastSplit(int child, long splitHash, long timestamp, long index) {}

    private final ShardStore store;
    private final TokenLedger ledger;
    private RangeState state = new RangeState();

    AppliedRange(ShardStore store, TokenLedger ledger) {
        this.store = store;
        this.ledger = ledger;
    }

    @Nullable
    HashRange getRange() {
        return state.range;
    }

    public List<PastSplit> getPastSplits() {
        return state.pastSplits;
    }

    /** Returns whether a finished split has discarded the rows of {@code hash}. */
    public boolean hasDiscardedHash(long hash) {
        return hash >= state.findDiscardedHash();
    }

    public @Nullable SplitBatch getHandover() {
        return state.handover;
    }

    /** Returns the sequence of the next batch of {@code batchSession}, or -1 if that is not the current session. */
    public long getNextSequence(Position batchSession) {
        return state.getNextSequence(batchSession);
    }

    public boolean hasImportedRows() {
        return state.hasImportedRows();
    }

    public RangeState copyState() {
        return RangeState.decodeRow(state.encodeRow());
    }

    /** Returns about the uncompressed size of all stored versions of the range's rows. */
    public long estimateOwnedBytes() {
        var foreignRange = new HashRange(Objects.requireNonNull(state.range).end(), HashRange.HASH_COUNT);
        return store.estimateStoredBytes(HashRange.ALL_KEYS)
                - state.keySpaceIds.stream()
                        .mapToLong(id -> store.estimateStoredBytes(foreignRange.createKeyRange(id)))
                        .sum();
    }

    void loadRange(BooleanSupplier isClosed, Runnable onLoaded) {
        RangeState.loadState(store, loaded -> {
            if (!isClosed.getAsBoolean()) {
                state = loaded;
                ledger.setExpirySuspended(state.isExpirySuspended);
                // A crash or a shard move can retain discarded rows.
                discardForeignRows();
                onLoaded.run();
            }
        });
    }

    void applyRange(HashRange newRange) {
        state.applyRange(newRange);
        writeRow();
    }

    void applySplit(Command.Split split, long index, byte[] inheritedState) {
        state.applySplit(split, index, split.lastBatch().withInheritedState(inheritedState));
        writeRow();
    }

    /** Returns whether {@code batch} is the next one, which the caller must then install. */
    boolean acceptBatch(SplitBatch batch) {
        if (state.openSession(batch)) {
            ledger.discardAllRecords();
            ledger.setExpirySuspended(true);
        }
        if (!state.acceptBatch(batch)) {
            return false;
        }
        writeRow();
        return true;
    }

    /** Forgets the key spaces of dropped tables and indexes. */
    void removeKeySpaces(IntPredicate isDropped) {
        if (state.keySpaceIds.removeIf(id -> isDropped.test(id & KeyLayout.MAX_TABLE_ID))) {
            writeRow();
        }
    }

    void finishAsChild() {
        ledger.setExpirySuspended(false);
        writeRow();
    }

    void finishAsParent(int child) {
        if (state.finishSplit(child)) {
            discardForeignRows();
            writeRow();
        }
    }

    private void discardForeignRows() {
        if (state.handover == null && !state.pastSplits.isEmpty()) {
            var foreignRange = new HashRange(state.findDiscardedHash(), HashRange.HASH_COUNT);
            state.keySpaceIds.forEach(id -> store.discardRange(foreignRange.createKeyRange(id)));
        }
    }

    private void writeRow() {
        state.isExpirySuspended = ledger.isExpirySuspended();
        store.put(RangeState.ROW_KEY, state.encodeRow());
    }
}
