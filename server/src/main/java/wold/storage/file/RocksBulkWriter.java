package wold.storage.file;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.EnvOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;
import wold.runtime.KeyValueEngine;

/** Writes one table file and ingests it, which bypasses the memtable. One exists at a time. */
final class RocksBulkWriter implements KeyValueEngine.BulkWriter {
    private final RocksDB database;
    private final Path file;
    private final EnvOptions envOptions =
            new EnvOptions().setBytesPerSync(RocksOptions.SYNC_STEP_BYTES).setAllowFallocate(false);
    private final SstFileWriter writer;
    private boolean isOpen;

    RocksBulkWriter(RocksDB database, Options options, Path stagingDirectory) {
        this.database = database;
        this.file = stagingDirectory.resolve("checkpoint.sst");
        this.writer = new SstFileWriter(envOptions, options);
    }

    @Override
    public void put(ByteBuffer key, @Nullable ByteBuffer value) {
        try {
            if (!isOpen) {
                writer.open(file.toString());
                isOpen = true;
            }
            if (value == null) {
                writer.delete(copyBytes(key));
            } else if (key.isDirect() && value.isDirect()) {
                writer.put(key, value);
            } else {
                writer.put(copyBytes(key), copyBytes(value));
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
            database.ingestExternalFile(List.of(file.toString()), ingestOptions.setMoveFiles(true));
        } catch (RocksDBException e) {
            throw RocksEngine.translateFailure(e);
        }
    }

    @Override
    public void close() {
        writer.close();
        envOptions.close();
        try {
            Files.deleteIfExists(file);
        } catch (IOException e) {
            throw FileDisk.translateFailure("cannot delete path=" + file, e);
        }
    }

    private static byte[] copyBytes(ByteBuffer buffer) {
        byte[] bytes = new byte[buffer.remaining()];
        buffer.get(bytes);
        return bytes;
    }
}
