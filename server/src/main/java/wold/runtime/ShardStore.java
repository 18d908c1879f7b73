package wold.runtime;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The applied state of one replica, as ordered rows. Only the owner loop calls it, no method blocks, and callbacks run
 * later on that loop. Writes are buffered; a checkpoint makes them durable atomically, and a crash returns the store to
 * its last checkpoint or installed snapshot.
 *
 * <p>Every key starts with a four-byte table id. Table 0 holds internal rows, which are read only by {@link #scan} and
 * are not worth caching; their fifth byte is 0 for raft, 1 for transaction, 2 for ledger, and 3 and 4 for
 * {@code transaction.snapshot}.
 */
public interface ShardStore {
    /** Returned by {@link #get}, and compared by identity, when the answer needs a disk read. */
    @SuppressWarnings("MutablePublicArray")
    byte[] NOT_CACHED = new byte[0];

    /** A {@link #load} ends with the key at which the values exceed this size. */
    int MAX_LOAD_BYTES = 4 << 20;

    /** Returns the value, null if the row is absent, or {@link #NOT_CACHED}. */
    byte @Nullable [] get(byte[] key);

    /** A hint that {@code key} is about to be read, so that the cache misses of several reads can overlap. */
    default void queuePrefetch(byte[] key) {}

    /** A hint that the shard's leader has read the row whose key is this slice of {@code source}. */
    default void recordLeaderRead(byte[] source, int keyOffset, int keyLength) {}

    /** Reads rows beside the loop. During {@code onLoaded}, {@link #get} answers for {@code keys} in order, up to {@link #MAX_LOAD_BYTES}. */
    void load(List<byte[]> keys, Runnable onLoaded);

    /** Copies a row in from slices of {@code source}. A {@code valueLength} of -1 deletes the row. */
    void put(byte[] source, int keyOffset, int keyLength, int valueOffset, int valueLength);

    /** Copies a row in. A null {@code value} deletes the row. */
    void put(byte[] key, byte @Nullable [] value);

    /** Copies a row with a key of {@link SeriesKeys} in. Only {@link #scan} reads it, in ascending order. */
    default void appendSeriesRow(byte[] key, byte[] valueSource, int valueLength) {
        put(key, Arrays.copyOf(valueSource, valueLength));
    }

    /** Reclaims the space of keys that are never read or written again. Their rows may disappear at any later time. */
    void discardRange(KeyRange range);

    /** Like {@link #discardRange}, for all key spaces of the table ids from {@code firstId} to {@code endId}, exclusive. Its memory does not grow with their count. */
    void discardTables(int firstId, int endId);

    /** Counts a deletion in table 0 that frees enough space for a full follower to need it. */
    default void recordDeletion() {}

    /** Returns how many ranges, and rows outside table 0, this process has deleted, plus the calls of {@link #recordDeletion}. */
    default long getDeletionCount() {
        return 0;
    }

    /**
     * Reads rows as they are at the time of this call. Stops after {@code maxRows}, or after the row with which the
     * values reach {@code maxBytes}; a result below both limits has exhausted the range.
     */
    default void scan(KeyRange range, boolean descending, int maxRows, int maxBytes, Consumer<List<Row>> onRows) {
        scan(range, descending, maxRows, maxBytes, null, onRows);
    }

    /**
     * With {@code getReferencedKey}, which maps a value to the key of an existing row on any thread, each value is replaced by that row's, also as of this call.
     */
    void scan(
            KeyRange range,
            boolean descending,
            int maxRows,
            int maxBytes,
            @Nullable UnaryOperator<byte[]> getReferencedKey,
            Consumer<List<Row>> onRows);

    /** Adds a sample of {@code range} to {@code estimate}, which the caller does not use until {@code onEstimated}. */
    void estimateSize(KeyRange range, SizeEstimate estimate, Runnable onEstimated);

    /** Returns about the uncompressed size of all checkpointed versions of the rows in {@code range}. */
    default long estimateStoredBytes(KeyRange range) {
        return 0;
    }

    /** Returns false while the node's open snapshots hold too much memory for one of this store. */
    default boolean canOpenSnapshot() {
        return true;
    }

    /** Opens a view of all rows as they are at the time of this call. */
    SnapshotReader openSnapshot();

    /** Starts to receive rows that will replace all rows of this store, which stays usable meanwhile. */
    SnapshotWriter beginInstall();

    /** A stream of a snapshot's rows, with one call outstanding at a time. */
    interface SnapshotReader {
        /** Reads about {@code maxBytes} of the next rows, checksummed. An empty chunk is the end. */
        void readChunk(int maxBytes, Consumer<byte[]> onChunk);

        void close();
    }

    /** The destination of a {@link SnapshotReader}'s chunks, in order, with one call outstanding at a time. */
    interface SnapshotWriter {
        void writeChunk(byte[] chunk, Runnable onWritten);

        /** States that a quorum needs this snapshot, which may then use more of a full disk's reserve. */
        default void markRequired() {}

        /** Returns false if the install depends on the store's rows, and those were written since its start. It must then be aborted. */
        default boolean canCommit() {
            return true;
        }

        /**
         * Replaces the store's rows atomically and durably. The caller does not use the store until
         * {@code onInstalled}; callbacks of earlier loads and scans may be dropped.
         */
        void commit(Runnable onInstalled);

        void abort();
    }
}
