package wold.runtime;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;

/** A node's data directory of flat files. Any method may block or throw {@link StorageException}. */
public interface Disk extends AutoCloseable {
    /** The alignment of uncached writes. */
    int BLOCK_BYTES = 4096;

    /** Returns the names of all files in ascending order. */
    List<String> listFiles();

    /** Opens a file, after durably creating it empty if it does not exist. */
    File openFile(String name);

    /** Like {@link #openFile}, but a new file is certain to survive a crash only after a later call of that method. */
    default File openFileWithoutSync(String name) {
        return openFile(name);
    }

    /** Durably deletes a file if it exists. */
    void deleteFile(String name);

    /** Returns how many files may be open at once. */
    default long getMaxOpenFileCount() {
        return Long.MAX_VALUE;
    }

    /** Returns the size of the aligned ranges that a power loss leaves either old or new. */
    default int getSectorBytes() {
        return 512;
    }

    /** Passes the rows of the RocksDB store of data format 1 to {@code consumer}, in key order. */
    default void readFormat1Store(Consumer<Row> consumer) {}

    /** Deletes that store if it exists. */
    default void deleteFormat1Store() {}

    /** Durably moves all files, none of which is open, to another directory. The disk is then empty. */
    void quarantineContents();

    long getFreeBytes();

    @Override
    void close();

    /** A crash can lose any part of what was written after the last {@link #sync}. */
    interface File extends AutoCloseable {
        long getSize();

        /** Fills the remaining bytes of {@code target}, all of which lie inside the file, and advances it. */
        void read(ByteBuffer target, long offset);

        /** Starts to bring a range into the page cache, without waiting for it or reporting an error. */
        default void prefetchRange(long offset, int length) {}

        /** Writes the remaining bytes of {@code source}, extending the file if needed, and advances it. */
        void write(ByteBuffer source, long offset);

        /**
         * Like {@link #write}, but past the page cache if the offset and the length are multiples of {@link #BLOCK_BYTES}.
         * A direct {@code source} starts at such a multiple in memory.
         */
        default void writeUncached(ByteBuffer source, long offset) {
            write(source, offset);
        }

        /** Like {@link #read}, but past the page cache under the same condition as {@link #writeUncached}. */
        default void readUncached(ByteBuffer target, long offset) {
            read(target, offset);
        }

        void truncate(long size);

        /** Frees the blocks of a range, which then reads as zeros. Returns false if the file system cannot. */
        default boolean deallocateRange(long offset, long length) {
            return false;
        }

        void sync();

        @Override
        void close();
    }
}
