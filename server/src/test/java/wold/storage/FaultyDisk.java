package wold.storage;

import java.nio.ByteBuffer;
import java.util.List;
import wold.runtime.Disk;
import wold.runtime.KeyRange;
import wold.runtime.KeyValueEngine;
import wold.runtime.StorageException;

/** A real disk whose writes and syncs fail on demand. */
final class FaultyDisk implements Disk {
    private final Disk delegate;
    boolean areFilesFull;
    boolean isEngineFull;
    boolean isSyncFailing;
    long freeBytes = Long.MAX_VALUE;

    FaultyDisk(Disk delegate) {
        this.delegate = delegate;
    }

    private static void failIf(boolean condition, StorageException.Kind kind) {
        if (condition) {
            throw new StorageException(kind, "injected failure");
        }
    }

    @Override
    public List<String> listFiles() {
        return delegate.listFiles();
    }

    @Override
    public File openFile(String name) {
        File file = delegate.openFile(name);
        return new File() {
            @Override
            public long getSize() {
                return file.getSize();
            }

            @Override
            public void read(ByteBuffer target, long offset) {
                file.read(target, offset);
            }

            @Override
            public void write(ByteBuffer source, long offset) {
                file.write(areFilesFull ? source.slice(source.position(), source.remaining() / 2) : source, offset);
                failIf(areFilesFull, StorageException.Kind.FULL);
            }

            @Override
            public void sync() {
                failIf(isSyncFailing, StorageException.Kind.FULL);
                file.sync();
            }

            @Override
            public void close() {
                file.close();
            }
        };
    }

    @Override
    public void deleteFile(String name) {
        delegate.deleteFile(name);
    }

    @Override
    public KeyValueEngine openEngine() {
        KeyValueEngine engine = delegate.openEngine();
        return new KeyValueEngine() {
            @Override
            public boolean mayContain(byte[] key, int keyLength) {
                return engine.mayContain(key, keyLength);
            }

            @Override
            public byte[] get(byte[] key) {
                return engine.get(key);
            }

            @Override
            public Cursor openCursor(KeyRange range, boolean descending) {
                return engine.openCursor(range, descending);
            }

            @Override
            public void put(byte[] key, byte[] value) {
                engine.put(key, value);
            }

            @Override
            public void deleteRange(KeyRange range) {
                engine.deleteRange(range);
            }

            @Override
            public void sync() {
                failIf(isEngineFull, StorageException.Kind.FULL);
                engine.sync();
            }

            @Override
            public BulkWriter beginBulkWrite() {
                failIf(isEngineFull, StorageException.Kind.FULL);
                return engine.beginBulkWrite();
            }

            @Override
            public void close() {
                engine.close();
            }
        };
    }

    @Override
    public void quarantineContents() {
        delegate.quarantineContents();
    }

    @Override
    public long getFreeBytes() {
        return freeBytes;
    }

    @Override
    public void close() {
        delegate.close();
    }
}
