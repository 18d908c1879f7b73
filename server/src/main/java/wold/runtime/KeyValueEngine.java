package wold.runtime;

import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/**
 * Rows on disk in unsigned key order. Any thread may call it, and any method but {@link #mayContain} may block or throw
 * {@link StorageException}. A crash keeps a prefix of the puts and range deletions since the last {@link #sync}.
 */
public interface KeyValueEngine extends AutoCloseable {
    /** Returns false only if the key in the first {@code keyLength} bytes of {@code key} is absent. Never blocks. */
    boolean mayContain(byte[] key, int keyLength);

    byte @Nullable [] get(byte[] key);

    /** Opens a cursor over the rows as they are now. */
    Cursor openCursor(KeyRange range, boolean descending);

    void put(byte[] key, byte[] value);

    void deleteRange(KeyRange range);

    void sync();

    BulkWriter beginBulkWrite();

    @Override
    void close();

    /** Used by one thread at a time. */
    interface Cursor extends AutoCloseable {
        /** Returns null after the last row. */
        @Nullable
        Row readRow();

        @Override
        void close();
    }

    /** Collects rows in strictly ascending key order. */
    interface BulkWriter extends AutoCloseable {
        /** Copies a key at {@code keyOffset} and the value after it. A {@code valueLength} of -1 deletes the row. */
        void put(MemorySegment source, long keyOffset, int keyLength, int valueLength);

        /** Applies all rows atomically and durably. */
        void commit();

        /** Discards the rows unless they were committed. */
        @Override
        void close();
    }
}
