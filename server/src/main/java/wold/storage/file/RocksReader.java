package wold.storage.file;

import java.nio.file.Path;
import java.util.function.Consumer;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Status;
import wold.runtime.Row;
import wold.runtime.StorageException;

/** Reads the store of data format 1. */
final class RocksReader {
    private RocksReader() {}

    static void readRows(Path storeDirectory, Consumer<Row> consumer) {
        RocksDB.loadLibrary();
        try (Options options = new Options();
                RocksDB database = RocksDB.openReadOnly(options, storeDirectory.toString());
                RocksIterator iterator = database.newIterator()) {
            for (iterator.seekToFirst(); iterator.isValid(); iterator.next()) {
                consumer.accept(new Row(iterator.key(), iterator.value()));
            }
            iterator.status();
        } catch (RocksDBException e) {
            boolean isCorrupt = e.getStatus() != null && e.getStatus().getCode() == Status.Code.Corruption;
            throw new StorageException(
                    isCorrupt ? StorageException.Kind.CORRUPT : StorageException.Kind.FAILED,
                    "cannot convert the store at path=" + storeDirectory + ": " + e.getMessage(),
                    e);
        }
    }
}
