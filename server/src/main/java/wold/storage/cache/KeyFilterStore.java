package wold.storage.cache;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.runtime.Disk;
import wold.storage.engine.Engine;
import wold.storage.engine.FileCursor;
import wold.storage.engine.FileDirectory;
import wold.storage.engine.FileScan;
import wold.storage.engine.SortedFile;
import wold.storage.environment.PacedTask;
import wold.storage.environment.StorageContext;
import wold.storage.format.Envelope;

/**
 * Fills the {@link KeyFilter} after a start, and saves it from time to time, so that a start scans only the sorted files
 * that are newer than the saved copy. A copy is the filter's bits and then an {@link Envelope} with the lineage, the
 * size and the CRC32C of those bits, and the {@link SortedFile#getKeyHashSum} of each file whose keys they include.
 * A missing or damaged copy only makes the scan longer.
 */
public final class KeyFilterStore {
    private static final Logger LOGGER = LoggerFactory.getLogger(KeyFilterStore.class);
    private static final String NAME_PREFIX = "key-filter-";
    private static final int VERSION = 2;
    private static final int STEP_BYTES = 256 << 10;
    private static final int MAX_TRAILER_BYTES = 1 << 20;
    private static final int SCAN_BATCH_KEY_COUNT = 256;

    /** The filter is saved once the files that a start would scan have this multiple of its size. */
    private static final int SAVE_FACTOR = 8;

    private static final long SAVE_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(4);
    private static final long POLL_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final StorageContext context;
    private final Engine engine;
    private final KeyFilter filter;
    private final PacedTask task;
    private final byte[] buffer;
    private final long[] hashes = new long[SCAN_BATCH_KEY_COUNT];
    private final CRC32C checksum = new CRC32C();

    /** The files that the newest copy covers. */
    private final Set<Long> coveredFiles = new TreeSet<>();

    private LongSupplier nextStep;
    private long copyNumber;
    private long offset;
    private long scannedRowCount;

    /** Called before the loops run, so that every key is in a current file or is added by its writer. */
    public KeyFilterStore(StorageContext context, Engine engine, KeyFilter filter) {
        this.context = context;
        this.engine = engine;
        this.filter = filter;
        this.buffer = new byte[(int) Math.min(STEP_BYTES, filter.getByteCount())];
        FileScan scan = engine.openFileScan(file -> !coveredFiles.contains(file.getKeyHashSum()));
        var copyNumbers = new ArrayDeque<>(
                FileDirectory.listFileNumbers(context.environment().disk(), NAME_PREFIX));
        this.copyNumber = copyNumbers.isEmpty() ? 0 : copyNumbers.element();
        this.nextStep = () -> loadCopy(copyNumbers, scan);
        this.task = new PacedTask(context, context.environment().maintenanceExecutor(), () -> nextStep.getAsLong());
        task.requestRun();
    }

    public void tick(long nowNanos) {
        task.tick(nowNanos);
    }

    /** Reads one step of the first of {@code copyNumbers}, and removes that number if the copy is unusable. */
    private long loadCopy(ArrayDeque<Long> copyNumbers, FileScan scan) {
        if (copyNumbers.isEmpty()) {
            nextStep = () -> scanKeys(scan);
            return 0;
        }
        Disk.File file = engine.getDirectory().openFile(NAME_PREFIX + copyNumbers.element());
        ByteReader trailer = readTrailer(file);
        if (trailer != null && offset < filter.getByteCount()) {
            int length = getStepLength();
            file.readUncached(ByteBuffer.wrap(buffer, 0, length), offset);
            // Damaged bits only cause false positives.
            filter.mergeBits(offset, buffer, length);
            checksum.update(buffer, 0, length);
            offset += length;
            return 0;
        }
        copyNumbers.remove();
        if (trailer != null && trailer.readLong() == checksum.getValue()) {
            copyNumbers.clear();
            while (trailer.hasRemaining()) {
                coveredFiles.add(trailer.readLong());
            }
        }
        offset = 0;
        checksum.reset();
        return 0;
    }

    /** Returns the trailer from its checksum on, or null unless it is intact and describes this filter. */
    private @Nullable ByteReader readTrailer(Disk.File file) {
        long length = file.getSize() - filter.getByteCount();
        if (length <= 0 || length > MAX_TRAILER_BYTES) {
            return null;
        }
        byte[] content = new byte[(int) length];
        file.read(ByteBuffer.wrap(content), filter.getByteCount());
        ByteReader trailer = Envelope.open(content, "key filter", VERSION);
        return trailer != null
                        && trailer.readLong() == engine.getMetadata().lineage()
                        && trailer.readLong() == filter.getByteCount()
                ? trailer
                : null;
    }

    private long scanKeys(FileScan scan) {
        int count = 0;
        for (int byteCount = 0; byteCount < buffer.length; scannedRowCount++) {
            FileCursor cursor = scan.moveToNextRow();
            if (cursor == null) {
                filter.addKeys(hashes, count);
                filter.markComplete();
                LOGGER.debug("The key filter is complete after scanning rowCount={}", scannedRowCount);
                nextStep = this::startSaveIfDue;
                return 0;
            }
            hashes[count++] =
                    filter.getHasher().hashEngineKey(cursor.getArray(), cursor.getKeyOffset(), cursor.getKeyLength());
            if (count == hashes.length) {
                filter.addKeys(hashes, count);
                count = 0;
            }
            byteCount += cursor.getKeyLength() + cursor.getValueLength();
        }
        filter.addKeys(hashes, count);
        return 0;
    }

    private long startSaveIfDue() {
        if (filter.isSaturated()) {
            // Without a copy, the next start leaves out the keys that were deleted.
            deleteCopiesBefore(Long.MAX_VALUE);
            return PacedTask.FINISHED;
        }
        List<SortedFile> files = engine.listFiles();
        long uncoveredBytes = files.stream()
                .filter(file -> !coveredFiles.contains(file.getKeyHashSum()))
                .mapToLong(SortedFile::getRowBytes)
                .sum();
        if (uncoveredBytes >= SAVE_FACTOR * filter.getByteCount()
                && context.monitor().getFreeBytes()
                        >= context.settings().reserveBytes()
                                + context.settings().memoryBytes()) {
            coveredFiles.clear();
            files.forEach(file -> coveredFiles.add(file.getKeyHashSum()));
            copyNumber++;
            offset = 0;
            checksum.reset();
            nextStep = this::saveCopy;
        }
        return POLL_NANOS;
    }

    private long saveCopy() {
        Disk.File file = engine.getDirectory().openFile(NAME_PREFIX + copyNumber);
        if (offset < filter.getByteCount()) {
            int length = getStepLength();
            filter.copyBits(offset, buffer, length);
            file.writeUncached(ByteBuffer.wrap(buffer, 0, length), offset);
            checksum.update(buffer, 0, length);
            offset += length;
            return SAVE_PERIOD_NANOS;
        }
        ByteWriter trailer = Envelope.begin(VERSION)
                .writeLong(engine.getMetadata().lineage())
                .writeLong(filter.getByteCount())
                .writeLong(checksum.getValue());
        coveredFiles.forEach(trailer::writeLong);
        file.write(ByteBuffer.wrap(Envelope.appendChecksum(trailer)), offset);
        FileDirectory.syncFile(file, NAME_PREFIX + copyNumber);
        deleteCopiesBefore(copyNumber);
        nextStep = this::startSaveIfDue;
        return POLL_NANOS;
    }

    private void deleteCopiesBefore(long endNumber) {
        for (long number : FileDirectory.listFileNumbers(context.environment().disk(), NAME_PREFIX)) {
            if (number < endNumber) {
                engine.getDirectory().scheduleDeletion(NAME_PREFIX + number);
            }
        }
    }

    private int getStepLength() {
        return (int) Math.min(buffer.length, filter.getByteCount() - offset);
    }
}
