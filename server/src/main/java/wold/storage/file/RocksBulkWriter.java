package wold.storage.file;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;
import wold.runtime.KeyValueEngine;

/** Writes one table file and ingests it, which bypasses the memtable. One exists at a time. */
final class RocksBulkWriter implements KeyValueEngine.BulkWriter {
    private final RocksDB database;
    private final Path file;
    private final CompactionTuner tuner;
    private final SstFileWriter writer;
    private final NativeRowWriter nativeWriter;
    private boolean isOpen;

    RocksBulkWriter(RocksDB database, RocksOptions options, CompactionTuner tuner, Path stagingDirectory) {
        this.database = database;
        this.tuner = tuner;
        this.file = stagingDirectory.resolve("checkpoint.sst");
        this.writer = options.createFileWriter();
        this.nativeWriter = new NativeRowWriter(writer);
    }

    @Override
    public void put(MemorySegment source, long keyOffset, int keyLength, int valueLength) {
        try {
            if (!isOpen) {
                writer.open(file.toString());
                isOpen = true;
            }
            if (valueLength < 0) {
                writer.delete(copyBytes(source, keyOffset, keyLength));
            } else if (source.isNative()) {
                Objects.checkFromIndexSize(keyOffset, (long) keyLength + valueLength, source.byteSize());
                nativeWriter.putRow(source.address() + keyOffset, keyLength, valueLength);
            } else {
                writer.put(
                        copyBytes(source, keyOffset, keyLength), copyBytes(source, keyOffset + keyLength, valueLength));
            }
        } catch (RocksDBException e) {
            throw RocksEngine.translateFailure(e);
        }
    }

    @Override
    public void commit() {
        if (!isOpen) {
            return;
        }
        try (IngestExternalFileOptions ingestOptions = new IngestExternalFileOptions()) {
            writer.finish();
            tuner.recordFile(file.toFile().length());
            database.ingestExternalFile(List.of(file.toString()), ingestOptions.setMoveFiles(true));
        } catch (RocksDBException e) {
            throw RocksEngine.translateFailure(e);
        }
    }

    @Override
    public void close() {
        nativeWriter.close();
        writer.close();
        try {
            Files.deleteIfExists(file);
        } catch (IOException e) {
            throw FileDisk.translateFailure("cannot delete path=" + file, e);
        }
    }

    private static byte[] copyBytes(MemorySegment source, long offset, int length) {
        return source.asSlice(offset, length).toArray(JAVA_BYTE);
    }
}
