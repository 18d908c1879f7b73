package wold.tools.archive;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Semaphore;
import java.util.stream.Gatherers;
import org.agrona.CloseHelper;
import wold.tools.backup.DataFile;
import wold.tools.backup.DataFileWriter;
import wold.tools.encryption.FileCipher;

/** Writes the changes of one checkpoint: to one file, or to several at once if they are many. */
final class ChangeWriter implements AutoCloseable {
    static final int CHUNK_BYTES = 1 << 20;

    /** The upload of each holds a part in memory. */
    private static final int MAX_FILE_COUNT = 8;

    private final List<DataFileWriter> writers = new ArrayList<>();

    /** The last one that was used comes first, so that a further file exists only if all others were busy. */
    private final Deque<DataFileWriter> idleWriters = new ConcurrentLinkedDeque<>();

    private final Semaphore writerPermits;

    /** The lines that are not written yet. */
    private List<byte[]> chunk = new ArrayList<>();

    private long chunkBytes;

    /** {@code nameSuffix} is as in {@link ArchiveLock#createNameSuffix}. Without one, this replaces the files of an incomplete checkpoint. */
    ChangeWriter(Period period, long startTimestamp, FileCipher cipher, String nameSuffix) {
        for (int index = 0; index < MAX_FILE_COUNT; index++) {
            String key = "data/" + startTimestamp + "-" + index + nameSuffix + ".json.gz";
            if (nameSuffix.isEmpty()) {
                period.path().resolve(key).deleteTree();
            }
            writers.add(new DataFileWriter(period.path(), key, cipher));
        }
        idleWriters.addAll(writers);
        writerPermits =
                new Semaphore(Math.min(MAX_FILE_COUNT, Runtime.getRuntime().availableProcessors()));
    }

    /** Any thread may call it, and compresses a chunk that it has filled. */
    void addLines(List<byte[]> lines) {
        List<byte[]> fullChunk;
        synchronized (this) {
            chunk.addAll(lines);
            chunkBytes += lines.stream().mapToLong(line -> line.length).sum();
            if (chunkBytes < CHUNK_BYTES) {
                return;
            }
            fullChunk = takeChunk();
        }
        writeChunk(fullChunk);
    }

    /** Makes the files durable. No call of {@link #addLines} may be running. */
    List<DataFile> finishFiles() {
        writeChunk(takeChunk());
        return writers.stream()
                .gather(Gatherers.mapConcurrent(MAX_FILE_COUNT, ChangeWriter::finishFile))
                .flatMap(Optional::stream)
                .toList();
    }

    @Override
    public void close() {
        CloseHelper.closeAll(writers);
    }

    private synchronized List<byte[]> takeChunk() {
        List<byte[]> lines = chunk;
        chunk = new ArrayList<>();
        chunkBytes = 0;
        return lines;
    }

    private void writeChunk(List<byte[]> lines) {
        writerPermits.acquireUninterruptibly();
        DataFileWriter writer = Objects.requireNonNull(idleWriters.pollFirst());
        try {
            for (byte[] line : lines) {
                writer.writeLine(line);
            }
        } catch (IOException exception) {
            throw createError(exception);
        } finally {
            idleWriters.addFirst(writer);
            writerPermits.release();
        }
    }

    private static Optional<DataFile> finishFile(DataFileWriter writer) {
        try {
            return writer.finishFile();
        } catch (IOException exception) {
            throw createError(exception);
        }
    }

    private static UncheckedIOException createError(IOException cause) {
        return new UncheckedIOException("cannot write the archive's changes", cause);
    }
}
