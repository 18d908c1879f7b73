package wold.transaction.replica;

import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.runtime.KeyRange;
import wold.runtime.ShardStore;
import wold.transaction.protocol.SnapshotState;

/** The snapshot part of a replica's applied state. */
public final class AppliedSnapshot {
    private static final byte[] STATE_KEY = {0, 0, 0, 0, 3};

    private final ShardStore store;
    private SnapshotState state = SnapshotState.INITIAL;
    private boolean closed;

    public AppliedSnapshot(ShardStore store) {
        this.store = store;
    }

    /** Returns the range of every before-image, which is empty after a checkpoint while no snapshot is open. */
    public static KeyRange createBeforeImageRange() {
        return BeforeImages.createRangeBelow(Integer.MAX_VALUE);
    }

    public SnapshotState getState() {
        return state;
    }

    /** Returns whether the replica was removed or replaced, after which the store may hold other rows. */
    public boolean isClosed() {
        return closed;
    }

    public void loadState(Runnable onLoaded) {
        store.scan(new KeyRange(STATE_KEY, KeyRange.getSuccessor(STATE_KEY)), false, 1, Integer.MAX_VALUE, rows -> {
            if (closed) {
                return;
            }
            if (!rows.isEmpty()) {
                state = SnapshotState.readFrom(new ByteReader(rows.getFirst().value()));
                // A crash or a shard move can retain discarded rows.
                discardBeforeImages();
            }
            onLoaded.run();
        });
    }

    public void applyState(ByteReader encoded) {
        byte[] value = encoded.readRaw(encoded.getRemaining());
        state = SnapshotState.readFrom(new ByteReader(value));
        store.put(STATE_KEY, value);
        if (!state.isOpen()) {
            discardBeforeImages();
        }
    }

    /** Adopts the closed snapshot of a split's parent, unless a reset has set a later epoch. */
    void inheritState(SnapshotState inherited) {
        if (inherited.epoch() > state.epoch()) {
            var writer = new ByteWriter(64);
            inherited.writeTo(writer);
            applyState(new ByteReader(writer.toByteArray()));
        }
    }

    public void close() {
        closed = true;
    }

    private void discardBeforeImages() {
        store.discardRange(BeforeImages.createRangeBelow(state.isOpen() ? state.epoch() : state.epoch() + 1));
    }
}
