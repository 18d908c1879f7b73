package wold.runtime;

import java.nio.ByteBuffer;
import java.util.List;

/** A node's data directory: flat files and one engine. Any method may block or throw {@link StorageException}. */
public interface Disk extends AutoCloseable {
    /** The alignment of uncached writes. */
    int BLOCK_BYTES = 4096;

    /** Returns the names of all files in ascending order. */
    List<String> listFiles();

    /** Opens a file, after durably creating it empty if it does not exist. */
    File openFile(String name);

    /** Durably deletes a file if it exists. */
    void deleteFile(String name);

    /** Opens the engine, after creating it empty if it does not exist. */
    KeyValueEngine openEngine();

    /** Durably moves all files and the engine, none of which is open, out of sight. The disk is then empty. */
    void quarantineContents();

    long getFreeBytes();

    @Override
    void close();

    /** A crash can lose any part of what was written after the last {@link #sync}. */
    interface File extends AutoCloseable {
        long getSize();

        /** Fills the remaining bytes of {@code target}, all of which lie inside the file, and advances it. */
        void read(ByteBuffer target, long offset);

        /** Writes the remaining bytes of {@code source}, extending the file if needed, and advances it. */
        void write(ByteBuffer source, long offset);

        /**
         * Like {@link #write}, but past the page cache if the offset and the length are multiples of {@link #BLOCK_BYTES}.
         * A direct {@code source} starts at such a multiple in memory.
         */
        default void writeUncached(ByteBuffer source, long offset) {
            write(source, offset);
        }

        void sync();

        @Override
        void close();
    }
}
