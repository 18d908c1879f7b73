package wold.tools.backup;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import wold.tools.cluster.CommandException;
import wold.tools.encryption.FileCipher;
import wold.tools.location.Location;

/** Loads data files into tables. It bounds the count and the size of the transactions of all files together. */
final class FileLoader {
    /** A request in flight is in memory several times, here and on the nodes. */
    private static final int MAX_BYTES_IN_FLIGHT = 16 << 20;

    /** The size of a batch is unknown until it has been read, so this bounds the batches without byte permits. */
    private static final int MAX_UNSENT_BATCHES = 8;

    private final Semaphore requestPermits;
    private final Semaphore readPermits = new Semaphore(MAX_UNSENT_BATCHES, true);
    private final Semaphore bytePermits = new Semaphore(MAX_BYTES_IN_FLIGHT, true);
    private final FileCipher cipher;
    private final Throttle throttle;
    private final ProgressReporter progress;

    FileLoader(int concurrency, FileCipher cipher, Throttle throttle, ProgressReporter progress) {
        this.cipher = cipher;
        this.throttle = throttle;
        this.progress = progress;
        requestPermits = new Semaphore(concurrency);
    }

    void loadFile(TableExport export, DataFile file, ItemInserter inserter) {
        Location path = export.locateFile(file);
        var failure = new AtomicReference<@Nullable Throwable>();
        var itemCount = new LongAdder();
        try (var reader = export.layout().createReader(path, cipher.openInput(path));
                ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            Consumer<DataFileReader.Batch> insertBatch = batch -> {
                try {
                    inserter.insertItems(batch.firstItemIndex(), batch.items())
                            .ifPresent(item -> failure.set(createDuplicateError(export, item)));
                    itemCount.add(batch.items().size());
                    progress.addItems(batch.items().size());
                } catch (RuntimeException | Error exception) {
                    failure.set(exception);
                }
            };
            boolean hasBatch = true;
            while (hasBatch && failure.get() == null) {
                hasBatch = submitNextBatch(reader, executor, insertBatch);
            }
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot read data file " + path, exception);
        }
        Throwable cause = failure.get();
        if (cause != null) {
            throw new CommandException(path + ": " + cause.getMessage(), cause);
        }
        if (itemCount.sum() != file.itemCount()) {
            throw new CommandException(
                    "%s has %d items, expected itemCount=%d".formatted(path, itemCount.sum(), file.itemCount()));
        }
    }

    /** Returns false at the end of the file. */
    private boolean submitNextBatch(
            DataFileReader reader, ExecutorService executor, Consumer<DataFileReader.Batch> insertBatch) {
        readPermits.acquireUninterruptibly();
        try {
            DataFileReader.Batch batch = reader.readBatch();
            if (batch.items().isEmpty()) {
                return false;
            }
            int permitCount = Math.min(batch.byteCount(), MAX_BYTES_IN_FLIGHT);
            throttle.acquireBytes(batch.byteCount());
            requestPermits.acquireUninterruptibly();
            bytePermits.acquireUninterruptibly(permitCount);
            executor.execute(() -> {
                try {
                    insertBatch.accept(batch);
                } finally {
                    requestPermits.release();
                    bytePermits.release(permitCount);
                }
            });
            return true;
        } finally {
            readPermits.release();
        }
    }

    private static CommandException createDuplicateError(TableExport export, JsonNode item) {
        List<String> key = export.schema().keys().stream()
                .map(attribute -> attribute.name() + "=" + item.path(attribute.name()))
                .toList();
        return new CommandException("the export has another item with key " + key
                + ", unless `cluster recover` or a client changed the staging table; in that case, delete that table and repeat the command"
                + (export.schema().keys().size() > 1 ? "" : "; " + StateTable.DUPLICATE_KEY_HINT));
    }
}
