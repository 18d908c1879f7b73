package wold.node.monitoring;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wold.gateway.log.AccessLog;
import wold.gateway.log.PendingLineCounter;
import wold.node.StartupException;
import wold.storage.file.MappedFiles;

/** Writes a node's access log to rotating files and syncs them, on its own thread. A slow or full disk drops lines, and delays no request. */
public final class AccessLogFiles implements AccessLog.Sink {
    private static final Logger LOG = LoggerFactory.getLogger(AccessLogFiles.class);
    private static final int MAX_QUEUED_BATCHES = 256;

    private final BlockingQueue<Batch> batches = new ArrayBlockingQueue<>(MAX_QUEUED_BATCHES);
    private final List<AccessLog.WriteCallback> unsyncedCallbacks = new ArrayList<>();
    private final Path directory;
    private final boolean isNew;
    private final RotatingLogFile file;
    private boolean hasFailed;

    private record Batch(byte[] lines, AccessLog.WriteCallback callback) {}

    private AccessLogFiles(Path directory, long maxBytes) throws IOException {
        this.directory = directory;
        // An operator may have moved every file away.
        isNew = Files.notExists(directory);
        file = new RotatingLogFile(directory, maxBytes);
    }

    public static AccessLogFiles startWriter(Path directory, long maxBytes) {
        try {
            var files = new AccessLogFiles(directory, maxBytes);
            Thread.ofPlatform().name("access-log").daemon().start(files::writeBatches);
            return files;
        } catch (IOException exception) {
            throw new StartupException("cannot open access_log_directory=" + directory + ": " + exception, exception);
        }
    }

    public PendingLineCounter openCounter(Path file) {
        try {
            MemorySegment memory = MappedFiles.mapFile(file, PendingLineCounter.BYTES, Arena.ofAuto());
            return new PendingLineCounter(isNew ? PendingLineCounter.markComplete(memory) : memory);
        } catch (IOException exception) {
            throw new StartupException("cannot map file=" + file + " in marker_directory: " + exception, exception);
        }
    }

    @Override
    public void writeLines(byte[] lines, AccessLog.WriteCallback callback) {
        if (!batches.offer(new Batch(lines, callback))) {
            callback.completeWrite(false);
        }
    }

    private void writeBatches() {
        try {
            while (true) {
                // The batches that have queued during one sync share the next.
                List<Batch> queuedBatches = new ArrayList<>(List.of(batches.take()));
                batches.drainTo(queuedBatches);
                queuedBatches.forEach(this::writeBatch);
                syncLines();
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void writeBatch(Batch batch) {
        if (file.needsReopening()) {
            syncLines();
        }
        try {
            file.appendLines(batch.lines());
            unsyncedCallbacks.add(batch.callback());
        } catch (IOException exception) {
            reportFailure(exception);
            batch.callback().completeWrite(false);
        }
    }

    private void syncLines() {
        if (unsyncedCallbacks.isEmpty()) {
            return;
        }
        try {
            file.sync();
            hasFailed = false;
        } catch (IOException exception) {
            reportFailure(exception);
        }
        unsyncedCallbacks.forEach(callback -> callback.completeWrite(!hasFailed));
        unsyncedCallbacks.clear();
    }

    private void reportFailure(IOException exception) {
        if (!hasFailed) {
            LOG.warn("dropping lines, because access_log_directory={} failed: {}", directory, exception.toString());
        }
        hasFailed = true;
    }
}
