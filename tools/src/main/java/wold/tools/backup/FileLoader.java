package wold.tools.backup;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import wold.tools.cluster.CommandException;

/** Loads data files into tables. It bounds the count and the size of the transactions of all files together. */
final class FileLoader {
    /** A request in flight is in memory several times, here and on the nodes. */
    private static final int MAX_CHARS_IN_FLIGHT = 16 << 20;

    private final ClusterClient cluster;
    private final Semaphore requestPermits;
    private final Semaphore charPermits = new Semaphore(MAX_CHARS_IN_FLIGHT, true);
    private final Throttle throttle;
    private final ProgressReporter progress;

    FileLoader(ClusterClient cluster, int concurrency, Throttle throttle, ProgressReporter progress) {
        this.cluster = cluster;
        this.throttle = throttle;
        this.progress = progress;
        requestPermits = new Semaphore(concurrency);
    }

    void loadFile(TableExport export, DataFile file, String targetName) {
        Path path = file.resolvePath(export.directory());
        var inserter = new ItemInserter(
                cluster, targetName, export.schema().keys().getFirst().name());
        var failure = new AtomicReference<@Nullable Throwable>();
        var itemCount = new LongAdder();
        try (var reader = new DataFileReader(path);
                ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            while (failure.get() == null) {
                List<String> items = readWithPermit(reader);
                if (items.isEmpty()) {
                    break;
                }
                int charCount = items.stream().mapToInt(String::length).sum();
                int permitCount = Math.min(charCount, MAX_CHARS_IN_FLIGHT);
                throttle.acquireBytes(charCount);
                charPermits.acquireUninterruptibly(permitCount);

                executor.execute(() -> {
                    try {
                        inserter.insertItems(items)
                                .ifPresent(item -> failure.set(createDuplicateError(export, item, targetName)));
                        itemCount.add(items.size());
                        progress.addItems(items.size());
                    } catch (RuntimeException | Error exception) {
                        failure.set(exception);
                    } finally {
                        requestPermits.release();
                        charPermits.release(permitCount);
                    }
                });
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

    /** Takes the permit first, so that the permits also bound the batches in memory. Keeps it only for a batch with items. */
    private List<String> readWithPermit(DataFileReader reader) {
        requestPermits.acquireUninterruptibly();
        List<String> items = List.of();
        try {
            items = reader.readBatch();
            return items;
        } finally {
            if (items.isEmpty()) {
                requestPermits.release();
            }
        }
    }

    private static CommandException createDuplicateError(TableExport export, JsonNode item, String targetName) {
        List<String> key = export.schema().keys().stream()
                .map(attribute -> attribute.name() + "=" + item.path(attribute.name()))
                .toList();
        return new CommandException(
                "table %s already has another item with key %s; either the key is not unique in the export, or a client wrote to the table"
                        .formatted(targetName, key));
    }
}
