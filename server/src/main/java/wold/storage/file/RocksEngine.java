package wold.storage.file;

import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.rocksdb.FlushOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import wold.runtime.KeyRange;
import wold.runtime.KeyValueEngine;
import wold.runtime.Row;
import wold.runtime.StorageException;

/** RocksDB without its own log: puts are durable once flushed, and bulk writes are ingested files. */
final class RocksEngine implements KeyValueEngine {
    static {
        RocksDB.loadLibrary();
    }

    private static final int MAX_PROBED_DELETION_COUNT = 100;

    private final Path stagingDirectory;
    private final RocksOptions options;
    private final RocksDB database;
    private final CompactionTuner tuner;
    private final WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);
    private final Set<RocksCursor> openCursors = ConcurrentHashMap.newKeySet();

    RocksEngine(Path storeDirectory, Path stagingDirectory, long memoryBytes, boolean hasDirectIo) {
        this.stagingDirectory = stagingDirectory;
        this.options = new RocksOptions(memoryBytes, hasDirectIo);
        try {
            this.database = RocksDB.open(options.getOptions(), storeDirectory.toString());
        } catch (RocksDBException e) {
            writeOptions.close();
            options.close();
            throw translateFailure(e);
        }
        this.tuner = new CompactionTuner(database, options.getRateLimiter());
    }

    @Override
    public boolean mayContain(byte[] key, int keyLength) {
        return database.keyMayExist(key, 0, keyLength, null);
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        tuner.recordRead();
        try {
            return database.get(key);
        } catch (RocksDBException e) {
            throw translateFailure(e);
        }
    }

    @Override
    public Cursor openCursor(KeyRange range, boolean descending) {
        tuner.recordRead();
        RocksCursor cursor = new RocksCursor(range, descending, 0);
        openCursors.add(cursor);
        return cursor;
    }

    @Override
    public void put(byte[] key, byte[] value) {
        try {
            database.put(writeOptions, key, value);
            tuner.recordPut(key.length + value.length);
        } catch (RocksDBException e) {
            throw translateFailure(e);
        }
    }

    @Override
    public void deleteRange(KeyRange range) {
        // A range tombstone slows reads until it is compacted away, and most of these ranges are empty.
        try (RocksCursor cursor = new RocksCursor(range, false, MAX_PROBED_DELETION_COUNT)) {
            if (cursor.mayHaveRows()) {
                database.deleteRange(writeOptions, range.start(), range.end());
            }
        } catch (RocksDBException e) {
            throw translateFailure(e);
        }
    }

    @Override
    public void sync() {
        try (FlushOptions flushOptions = new FlushOptions()) {
            database.flush(flushOptions.setWaitForFlush(true).setAllowWriteStall(true));
        } catch (RocksDBException e) {
            throw translateFailure(e);
        }
    }

    @Override
    public BulkWriter beginBulkWrite() {
        // Ingestion ignores write stalls, so an empty write waits here while compaction is too far behind.
        try (WriteBatch emptyBatch = new WriteBatch()) {
            database.write(writeOptions, emptyBatch);
        } catch (RocksDBException e) {
            throw translateFailure(e);
        }
        return new RocksBulkWriter(database, options, tuner, stagingDirectory);
    }

    @Override
    public void close() {
        openCursors.forEach(RocksCursor::close);
        database.close();
        writeOptions.close();
        options.close();
    }

    static StorageException translateFailure(RocksDBException cause) {
        Status status = cause.getStatus();
        String message = String.valueOf(cause.getMessage());
        StorageException.Kind kind;
        if (status != null && status.getSubCode() == Status.SubCode.NoSpace) {
            kind = StorageException.Kind.FULL;
        } else if ((status != null && status.getCode() == Status.Code.Corruption) || message.contains("No such file")) {
            kind = StorageException.Kind.CORRUPT;
        } else {
            kind = StorageException.Kind.FAILED;
        }
        return new StorageException(kind, "RocksDB failed: " + message, cause);
    }

    private final class RocksCursor implements Cursor {
        private final Slice lowerBound;
        private final Slice upperBound;
        private final ReadOptions readOptions = new ReadOptions();
        private final RocksIterator iterator;
        private final boolean descending;
        private boolean isPositioned;

        /** The cursor fails after {@code maxSkippedCount} deleted rows, unless that is 0. */
        RocksCursor(KeyRange range, boolean descending, long maxSkippedCount) {
            this.lowerBound = new Slice(range.start());
            this.upperBound = new Slice(range.end());
            this.iterator = database.newIterator(readOptions
                    .setIterateLowerBound(lowerBound)
                    .setIterateUpperBound(upperBound)
                    .setMaxSkippableInternalKeys(maxSkippedCount));
            this.descending = descending;
        }

        boolean mayHaveRows() throws RocksDBException {
            iterator.seekToFirst();
            try {
                iterator.status();
                return iterator.isValid();
            } catch (RocksDBException e) {
                if (e.getStatus() == null || e.getStatus().getCode() != Status.Code.Incomplete) {
                    throw e;
                }
                return true;
            }
        }

        @Override
        public @Nullable Row readRow() {
            if (!isPositioned) {
                isPositioned = true;
                if (descending) {
                    iterator.seekToLast();
                } else {
                    iterator.seekToFirst();
                }
            } else if (iterator.isValid()) {
                if (descending) {
                    iterator.prev();
                } else {
                    iterator.next();
                }
            }
            if (iterator.isValid()) {
                return new Row(iterator.key(), iterator.value());
            }
            try {
                iterator.status();
                return null;
            } catch (RocksDBException e) {
                throw translateFailure(e);
            }
        }

        @Override
        public void close() {
            openCursors.remove(this);
            iterator.close();
            readOptions.close();
            lowerBound.close();
            upperBound.close();
        }
    }
}
