package wold.storage.engine;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongFunction;
import wold.crypto.RecordCipher;
import wold.runtime.Disk;
import wold.storage.environment.PacedTask;
import wold.storage.environment.StorageContext;

/** Numbers, opens and gradually deletes the files of one store. Any thread but a loop may call it. */
public final class FileDirectory {
    /** Freeing a whole file at once can block the disk, and so a log sync, for tens of milliseconds. */
    private static final long DELETION_STEP_BYTES = 4 << 20;

    private static final long DELETION_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(8);

    /** A request to a virtual disk costs about 40 µs of CPU, whatever its size. */
    private static final int MAX_IO_BYTES = 1 << 20;

    private static final int MAX_IDLE_SERIES_FILE_COUNT = 128;

    /** Exceeds the number of row files at which checkpoints wait. With a limit this high they all stay open, so a read takes no lock. */
    private static final int AMPLE_OPEN_FILE_COUNT = 4096;

    final FileFormat format;
    final FileFormat unsealedFormat;
    final RecordCipher cipher;
    final IndexCache indexCache;
    final PacedTask deletionTask;
    private final Disk disk;

    /** For the {@link SeriesFiles}, whose number has no bound. */
    private final OpenFileCache seriesFileCache;

    private final Function<String, Disk.File> openRowFile;
    private final LongFunction<MemorySegment> allocator;
    private final int ioBufferBytes;
    private final Queue<ByteBuffer> freeIoBuffers = new ConcurrentLinkedQueue<>();
    private final AtomicLong lastFileNumber;
    private final Map<String, Disk.File> openFiles = new ConcurrentHashMap<>();
    private final Map<String, Integer> keyVersionByName = new ConcurrentHashMap<>();
    private final Queue<String> obsoleteNames = new ConcurrentLinkedQueue<>();
    private final Queue<FileRange> unusedRanges = new ConcurrentLinkedQueue<>();

    private record FileRange(String name, long offset, long length) {}

    FileDirectory(StorageContext context, FileFormat format, long lastFileNumber) {
        this.format = format;
        this.unsealedFormat = new FileFormat(format.pageBytes, format.hashSeed, false);
        this.cipher = context.getCipher();
        this.allocator = context.environment().allocator();
        this.ioBufferBytes = Math.clamp(
                Long.highestOneBit(context.settings().memoryBytes() / 1024), 4 * format.pageBytes, MAX_IO_BYTES);
        this.disk = context.environment().disk();
        this.seriesFileCache = new OpenFileCache(disk, MAX_IDLE_SERIES_FILE_COUNT);
        long maxOpenFileCount = disk.getMaxOpenFileCount();
        this.openRowFile = maxOpenFileCount >= AMPLE_OPEN_FILE_COUNT
                ? disk::openFileWithoutSync
                : new OpenFileCache(disk, maxOpenFileCount - MAX_IDLE_SERIES_FILE_COUNT)::openFile;
        this.lastFileNumber = new AtomicLong(lastFileNumber);
        this.indexCache = new IndexCache(
                format, context.environment().allocator(), context.settings().getIndexCacheBytes());
        this.deletionTask =
                new PacedTask(context, context.environment().maintenanceExecutor(), this::shrinkObsoleteFile);
    }

    /** Records a lower bound of a file's key versions, until its deletion. */
    public void recordKeyVersion(String name, int keyVersion) {
        keyVersionByName.put(name, keyVersion);
    }

    void removeKeyVersion(String name) {
        keyVersionByName.remove(name);
    }

    public boolean isOutdated(String name) {
        return keyVersionByName.getOrDefault(name, Integer.MAX_VALUE) < cipher.getKeyVersion();
    }

    /** Counts the files that predate the current key, also those that are unfinished or obsolete. Does not block. */
    public long countOutdatedFiles() {
        return keyVersionByName.keySet().stream()
                .filter(name -> !name.startsWith(SortedFile.SERIES_NAME_PREFIX) && isOutdated(name))
                .count();
    }

    /** The {@link SeriesFiles} are never rewritten, so they keep their keys until they expire. */
    int findOldestSeriesKeyVersion() {
        return keyVersionByName.entrySet().stream()
                .filter(entry -> entry.getKey().startsWith(SortedFile.SERIES_NAME_PREFIX))
                .mapToInt(Map.Entry::getValue)
                .min()
                .orElse(Integer.MAX_VALUE);
    }

    /** The file is usable until it is deleted or the store closes. Creating the manifest that lists it makes its name durable. */
    public Disk.File openFile(String name) {
        Disk.File file = openFiles.get(name);
        if (file == null) {
            file = name.startsWith(SortedFile.SERIES_NAME_PREFIX)
                    ? seriesFileCache.openFile(name)
                    : openRowFile.apply(name);
            openFiles.put(name, file);
        }
        return file;
    }

    /** No thread may use the file any more. Does not block. */
    public void scheduleDeletion(String name) {
        obsoleteNames.add(name);
        deletionTask.requestRun();
    }

    /** No thread may read these bytes any more, also after a crash. Does not block. */
    void scheduleDeallocation(String name, long startOffset, long endOffset) {
        for (long offset = startOffset; offset < endOffset; offset += DELETION_STEP_BYTES) {
            unusedRanges.add(new FileRange(name, offset, Math.min(DELETION_STEP_BYTES, endOffset - offset)));
            deletionTask.requestRun();
        }
    }

    /** Returns whether space is about to be freed. */
    boolean hasPendingDeletions() {
        return !unusedRanges.isEmpty() || !obsoleteNames.isEmpty();
    }

    /** Returns an empty, aligned buffer for uncached reads and writes. */
    ByteBuffer acquireIoBuffer() {
        ByteBuffer buffer = freeIoBuffers.poll();
        return buffer == null ? allocator.apply(ioBufferBytes).asByteBuffer() : buffer.clear();
    }

    /** Ignores a buffer that did not come from {@link #acquireIoBuffer}. */
    void releaseIoBuffer(ByteBuffer buffer) {
        if (buffer.capacity() == ioBufferBytes) {
            freeIoBuffers.add(buffer);
        }
    }

    long allocateFileNumber() {
        return lastFileNumber.incrementAndGet();
    }

    void closeFiles() {
        openFiles.values().forEach(Disk.File::close);
    }

    private long shrinkObsoleteFile() {
        FileRange range = unusedRanges.peek();
        if (range != null) {
            Disk.File sparseFile = openFiles.get(range.name());
            if (sparseFile != null) {
                // After a failure, the deletion of the file frees the range.
                sparseFile.deallocateRange(range.offset(), range.length());
            }
            unusedRanges.remove();
            return DELETION_PERIOD_NANOS * range.length() / DELETION_STEP_BYTES;
        }
        String name = obsoleteNames.peek();
        if (name == null) {
            return PacedTask.FINISHED;
        }
        Disk.File file = openFile(name);
        long size = file.getSize();
        if (size > DELETION_STEP_BYTES) {
            file.truncate(size - DELETION_STEP_BYTES);
            file.sync();
            return DELETION_PERIOD_NANOS;
        }
        openFiles.remove(name);
        file.close();
        disk.deleteFile(name);
        removeKeyVersion(name);
        obsoleteNames.remove();
        return DELETION_PERIOD_NANOS * size / DELETION_STEP_BYTES;
    }
}
