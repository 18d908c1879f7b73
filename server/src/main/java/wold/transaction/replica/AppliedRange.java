package wold.transaction.replica;

import org.jspecify.annotations.Nullable;
import wold.codec.ByteReader;
import wold.item.HashRange;
import wold.runtime.KeyRange;
import wold.runtime.ShardStore;

/** The hashes that a shard owns according to its own log. The range table of the cluster map only routes. */
final class AppliedRange {
    private static final byte[] ROW_KEY = {0, 0, 0, 0, 9};

    private final ShardStore store;
    private @Nullable HashRange range;

    AppliedRange(ShardStore store) {
        this.store = store;
    }

    @Nullable
    HashRange getRange() {
        return range;
    }

    void loadRange(Runnable onLoaded) {
        store.scan(new KeyRange(ROW_KEY, KeyRange.getSuccessor(ROW_KEY)), false, 1, Integer.MAX_VALUE, rows -> {
            if (!rows.isEmpty()) {
                range = HashRange.readFrom(new ByteReader(rows.getFirst().value()));
            }
            onLoaded.run();
        });
    }

    void applyRange(ByteReader encoded) {
        byte[] value = encoded.readRaw(encoded.getRemaining());
        range = HashRange.readFrom(new ByteReader(value));
        store.put(ROW_KEY, value);
    }
}
