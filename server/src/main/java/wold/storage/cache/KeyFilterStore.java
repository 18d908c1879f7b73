package wold.storage.cache;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.crypto.RecordCipher;
import wold.runtime.Disk;
import wold.storage.engine.Engine;
import wold.storage.engine.FileCursor;
import wold.storage.engine.FileScan;
import wold.storage.engine.SortedFile;
import wold.storage.environment.NumberedFiles;
import wold.storage.environment.PacedTask;
import wold.storage.environment.StorageContext;

/**
 * Fills the {@link KeyFilter} after a start, and saves it from time to time, so that a start scans only the sorted files
 * that are newer than the saved copy. A copy is sealed records of the filter's bits, and then one with the lineage, the
 * size of those bits, and the {@link SortedFile#getKeyHashSum} of each file whose keys they include.
 * A missing or damaged copy only makes the scan longer.
 */
public final class KeyFilterStore {
    private static final Logger LOGGER = LoggerFactory.getLogger(KeyFilterStore.class);
    private static final String NAME_PREFIX = "key-filter-";
    private static final int STEP_BYTES = (256 << 10) - RecordCipher.OVERHEAD_BYTES;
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

    /** The files that the newest copy covers. */
    private final Set<Long> coveredFiles = new TreeSet<>();

    private LongSupplier nextStep;
    private long firstCopyNumber;
    private long copyNumber;
    private long offset;
    private long scannedRowCount;

    /** Called before the loops run, so that every key is in a current file or is added by its writer. */
    public KeyFilterStore(StorageContext context, Engine engine, KeyFilter filter) {
        this.context = context;
        this.engine = engine;
        this.filter = filter;
        this.buffer = new byte[(int) Math.min(STEP_BYTES, filter.getByteCount()) + RecordCipher.OVERHEAD_BYTES];
        FileScan scan = engine.openFileScan(file -> !coveredFiles.contains(file.getKeyHashSum()));
        var copyNumbers =
                new ArrayDeque<>(NumberedFiles.listNumbers(context.environment().disk(), NAME_PREFIX));
        this.firstCopyNumber = copyNumbers.isEmpty() ? 1 : copyNumbers.getLast();
        this.copyNumber = copyNumbers.isEmpty() ? 0 : copyNumbers.element();
        for (long number : copyNumbers) {
            engine.getDirectory()
                    .recordKeyVersion(
                            NAME_PREFIX + number, context.keyring().getState().rewrittenVersion());
        }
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
        ByteReader trailer = readTrailer(file, copyNumbers.element());
        if (trailer != null && offset < filter.getByteCount()) {
            int length = getStepLength();
            int recordBytes = length + RecordCipher.OVERHEAD_BYTES;
            file.readUncached(ByteBuffer.wrap(buffer, 0, recordBytes), computeFileOffset(offset));
            if (context.getCipher().openRecord(buffer, 0, recordBytes, computeContext(copyNumbers.element(), offset))) {
                filter.mergeBits(offset, buffer, RecordCipher.HEADER_BYTES, length);
                offset += length;
                return 0;
            }
        }
        copyNumbers.remove();
        if (trailer != null && offset == filter.getByteCount()) {
            copyNumbers.clear();
            while (trailer.hasRemaining()) {
                coveredFiles.add(trailer.readLong());
            }
        }
        offset = 0;
        return 0;
    }

    /** Returns the trailer from its list of files on, or null unless it is intact and describes this filter. */
    private @Nullable ByteReader readTrailer(Disk.File file, long number) {
        long fileOffset = computeFileOffset(filter.getByteCount());
        long length = file.getSize() - fileOffset;
        if (length <= 0 || length > MAX_TRAILER_BYTES) {
            return null;
        }
        byte[] content = new byte[(int) length];
        file.read(ByteBuffer.wrap(content), fileOffset);
        byte[] plaintext = context.getCipher().openCopy(content, computeContext(number, filter.getByteCount()));
        ByteReader trailer = plaintext == null ? null : new ByteReader(plaintext);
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
        boolean hasOutdatedCopy = LongStream.rangeClosed(firstCopyNumber, copyNumber)
                .anyMatch(number -> engine.getDirectory().isOutdated(NAME_PREFIX + number));
        if ((hasOutdatedCopy || uncoveredBytes >= SAVE_FACTOR * filter.getByteCount())
                && context.monitor().getFreeBytes()
                        >= context.settings().reserveBytes()
                                + context.settings().memoryBytes()) {
            coveredFiles.clear();
            files.forEach(file -> coveredFiles.add(file.getKeyHashSum()));
            copyNumber++;
            offset = 0;
            engine.getDirectory()
                    .recordKeyVersion(
                            NAME_PREFIX + copyNumber, context.getCipher().getKeyVersion());
            nextStep = this::saveCopy;
        } else if (hasOutdatedCopy) {
            coveredFiles.clear();
            deleteCopiesBefore(copyNumber + 1);
        }
        return POLL_NANOS;
    }

    private long saveCopy() {
        Disk.File file = engine.getDirectory().openFile(NAME_PREFIX + copyNumber);
        if (offset < filter.getByteCount()) {
            int length = getStepLength();
            int recordBytes = length + RecordCipher.OVERHEAD_BYTES;
            filter.copyBits(offset, buffer, RecordCipher.HEADER_BYTES, length);
            context.getCipher().sealRecord(buffer, 0, recordBytes, computeContext(copyNumber, offset));
            file.writeUncached(ByteBuffer.wrap(buffer, 0, recordBytes), computeFileOffset(offset));
            offset += length;
            return SAVE_PERIOD_NANOS;
        }
        ByteWriter trailer =
                new ByteWriter(256).writeLong(engine.getMetadata().lineage()).writeLong(filter.getByteCount());
        coveredFiles.forEach(trailer::writeLong);
        file.write(
                ByteBuffer.wrap(
                        context.getCipher().sealCopy(trailer.toByteArray(), computeContext(copyNumber, offset))),
                computeFileOffset(offset));
        NumberedFiles.syncFile(file, NAME_PREFIX + copyNumber);
        deleteCopiesBefore(copyNumber);
        nextStep = this::startSaveIfDue;
        return POLL_NANOS;
    }

    private void deleteCopiesBefore(long endNumber) {
        firstCopyNumber = endNumber;
        for (long number : NumberedFiles.listNumbers(context.environment().disk(), NAME_PREFIX)) {
            if (number < endNumber) {
                engine.getDirectory().scheduleDeletion(NAME_PREFIX + number);
            }
        }
    }

    private static long computeFileOffset(long filterOffset) {
        return filterOffset + Math.ceilDiv(filterOffset, STEP_BYTES) * RecordCipher.OVERHEAD_BYTES;
    }

    private static long computeContext(long number, long filterOffset) {
        return ~(Long.reverse(number) ^ filterOffset);
    }

    private int getStepLength() {
        return (int) Math.min(STEP_BYTES, filter.getByteCount() - offset);
    }
}
