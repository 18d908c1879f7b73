package wold.storage;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import wold.runtime.Disk;
import wold.runtime.Row;
import wold.runtime.StorageException;

/** A real disk whose writes and syncs fail on demand. */
final class FaultyDisk implements Disk {
    static final int SECTOR_BYTES = 64;

    private final Disk delegate;
    boolean areFilesFull;
    boolean isEngineFull;
    boolean isSyncFailing;
    StorageException.Kind syncFailureKind = StorageException.Kind.FULL;
    long sequentialRowReadCount;
    long readCount;
    long prefetchedReadCount;
    long syncCount;
    long maxOpenFileCount = Long.MAX_VALUE;

    /** Runs inside each read. */
    Runnable onRead = () -> {};

    Consumer<Consumer<Row>> format1Store = _ -> {};

    /** Reads of the files whose names start with this fail with {@link #readFailureKind}, until the disk is quarantined. */
    String unreadablePrefix = "none";

    StorageException.Kind readFailureKind = StorageException.Kind.CORRUPT;

    long freeBytes = Long.MAX_VALUE;

    /** Limits the size of the sorted files that were written through this object. */
    long capacityBytes = Long.MAX_VALUE;

    long deallocatedBytes;
    final Set<String> unsyncedNames = new HashSet<>();
    private final List<String> prefetchedRanges = new ArrayList<>();
    private final Map<String, Long> allocatedBytesByName = new HashMap<>();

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
    public int getSectorBytes() {
        return SECTOR_BYTES;
    }

    @Override
    public long getMaxOpenFileCount() {
        return maxOpenFileCount;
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
                failIf(name.startsWith(unreadablePrefix), readFailureKind);
                readCount++;
                prefetchedReadCount += prefetchedRanges.remove(name + ":" + offset + "+" + target.remaining()) ? 1 : 0;
                onRead.run();
                file.read(target, offset);
            }

            @Override
            public void prefetchRange(long offset, int length) {
                prefetchedRanges.add(name + ":" + offset + "+" + length);
                file.prefetchRange(offset, length);
            }

            @Override
            public void readUncached(ByteBuffer target, long offset) {
                sequentialRowReadCount += name.startsWith("rows-") ? 1 : 0;
                read(target, offset);
            }

            @Override
            public void write(ByteBuffer source, long offset) {
                failIf(isEngineFull && !name.startsWith("log-"), StorageException.Kind.FULL);
                if (name.startsWith("rows-")) {
                    failIf(getAllocatedBytes() + source.remaining() > capacityBytes, StorageException.Kind.FULL);
                    allocatedBytesByName.merge(name, (long) source.remaining(), Long::sum);
                }
                unsyncedNames.add(name);
                file.write(areFilesFull ? source.slice(source.position(), source.remaining() / 2) : source, offset);
                failIf(areFilesFull, StorageException.Kind.FULL);
            }

            @Override
            public void truncate(long size) {
                file.truncate(size);
            }

            @Override
            public boolean deallocateRange(long offset, long length) {
                if (offset < file.getSize()) {
                    deallocatedBytes += length;
                    allocatedBytesByName.computeIfPresent(name, (_, byteCount) -> byteCount - length);
                }
                return file.deallocateRange(offset, length);
            }

            @Override
            public void sync() {
                failIf(isSyncFailing, syncFailureKind);
                file.sync();
                syncCount++;
                unsyncedNames.remove(name);
            }

            @Override
            public void close() {
                file.close();
            }
        };
    }

    @Override
    public void deleteFile(String name) {
        allocatedBytesByName.remove(name);
        delegate.deleteFile(name);
    }

    @Override
    public void readFormat1Store(Consumer<Row> consumer) {
        format1Store.accept(consumer);
    }

    @Override
    public void quarantineContents() {
        unreadablePrefix = "none";
        delegate.quarantineContents();
    }

    @Override
    public long getFreeBytes() {
        return Math.min(freeBytes, capacityBytes - getAllocatedBytes());
    }

    long getAllocatedBytes() {
        return allocatedBytesByName.values().stream().reduce(0L, Long::sum);
    }

    @Override
    public void close() {
        delegate.close();
    }
}
