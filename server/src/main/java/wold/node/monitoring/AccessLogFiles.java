package wold.node.monitoring;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.logging.ErrorManager;
import java.util.logging.FileHandler;
import java.util.logging.Formatter;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wold.gateway.log.AccessLog;
import wold.gateway.log.PendingLineCounter;
import wold.node.StartupException;
import wold.storage.file.Directories;
import wold.storage.file.MappedFiles;

/** Writes a node's access log to rotating files and syncs them, on its own thread. A slow or full disk drops lines, and delays no request. */
public final class AccessLogFiles implements AccessLog.Sink {
    private static final Logger LOG = LoggerFactory.getLogger(AccessLogFiles.class);
    private static final int FILE_COUNT = 8;
    private static final int MAX_QUEUED_BATCHES = 256;

    private final BlockingQueue<Batch> batches = new ArrayBlockingQueue<>(MAX_QUEUED_BATCHES);
    private final Path directory;
    private final long maxBytes;
    private final boolean isNew;
    private FileHandler handler;
    private boolean hasFailed;
    private boolean hasSyncFailed;
    private boolean mayEndWithinLine;

    /** The number of files that were opened since the last sync. Each may have renamed the earlier ones. */
    private int openedFileCount;

    private record Batch(byte[] lines, AccessLog.WriteCallback callback) {}

    /** The JDK's handler leaves a file open if its last flush fails. */
    private final class ClosingFileHandler extends FileHandler {
        private @Nullable OutputStream output;

        ClosingFileHandler(String pattern, long maxFileBytes) throws IOException {
            super(pattern, maxFileBytes, FILE_COUNT, true);
        }

        @Override
        protected synchronized void setOutputStream(OutputStream newOutput) {
            super.setOutputStream(newOutput);
            closeOutput();
            output = newOutput;
            openedFileCount++;
        }

        @Override
        public synchronized void close() {
            super.close();
            closeOutput();
        }

        private void closeOutput() {
            try (var _ = output) {
                output = null;
            } catch (IOException _) {
                // The failed flush was reported.
            }
        }
    }

    private AccessLogFiles(Path directory, long maxBytes) throws IOException {
        this.directory = directory;
        this.maxBytes = maxBytes;
        // An operator may have moved every file away.
        isNew = Files.notExists(directory);
        handler = openHandler();
        mayEndWithinLine = endsWithinLine(getFile(0));
        // The next start must find the directory, or it would report no gap.
        Directories.syncDirectory(directory);
    }

    /** A kill or a power loss can interrupt a write. */
    private static boolean endsWithinLine(Path file) throws IOException {
        try (FileChannel channel = FileChannel.open(file)) {
            ByteBuffer lastByte = ByteBuffer.allocate(1);
            return channel.size() > 0 && channel.read(lastByte, channel.size() - 1) == 1 && lastByte.get(0) != '\n';
        }
    }

    private Path getFile(int fileIndex) {
        return directory.resolve("access-" + fileIndex + ".jsonl");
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
                List<AccessLog.WriteCallback> unsyncedCallbacks = new ArrayList<>();
                Batch batch = batches.take();
                for (int count = 1; batch != null; count++) {
                    if (writeBatch(batch)) {
                        unsyncedCallbacks.add(batch.callback());
                    } else {
                        batch.callback().completeWrite(false);
                    }
                    batch = count < MAX_QUEUED_BATCHES ? batches.poll() : null;
                }
                boolean isSynced = !unsyncedCallbacks.isEmpty() && syncFiles();
                unsyncedCallbacks.forEach(callback -> callback.completeWrite(isSynced));
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    /** Returns whether it has succeeded. A file that the operator has moved away is the operator's to sync. */
    private boolean syncFiles() {
        try {
            for (int fileIndex = 0; fileIndex <= Math.min(openedFileCount, FILE_COUNT - 1); fileIndex++) {
                try (FileChannel channel = FileChannel.open(getFile(fileIndex))) {
                    channel.force(false);
                } catch (NoSuchFileException _) {
                    // It was moved, or no rotation has created it.
                }
            }
            if (openedFileCount > 0) {
                Directories.syncDirectory(directory);
            }
            openedFileCount = 0;
            hasSyncFailed = false;
            return true;
        } catch (IOException exception) {
            if (!hasSyncFailed) {
                LOG.warn(
                        "counting lines as dropped, because a sync in access_log_directory={} failed: {}",
                        directory,
                        exception.toString());
            }
            hasSyncFailed = true;
            return false;
        }
    }

    /** Returns whether it has succeeded. */
    private boolean writeBatch(Batch batch) {
        boolean hadFailed = hasFailed;
        String text = new String(batch.lines(), StandardCharsets.US_ASCII);
        try {
            if (hadFailed) {
                handler.close();
                handler = openHandler();
                hasFailed = false;
            }
            handler.publish(new LogRecord(Level.INFO, mayEndWithinLine ? "\n" + text : text));
        } catch (IOException _) {
            // The first failure was reported.
        }
        mayEndWithinLine = hasFailed;
        if (hasFailed && !hadFailed) {
            LOG.warn("dropping lines, because a write to access_log_directory={} failed", directory);
        }
        return !hasFailed;
    }

    private FileHandler openHandler() throws IOException {
        Directories.createDirectories(
                directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        var opened = new ClosingFileHandler(
                directory.toString().replace("%", "%%") + "/access-%g.jsonl", maxBytes / FILE_COUNT);
        opened.setFormatter(new Formatter() {
            @Override
            public String format(LogRecord record) {
                return record.getMessage();
            }
        });
        opened.setErrorManager(new ErrorManager() {
            @Override
            public synchronized void error(String message, Exception exception, int code) {
                hasFailed = true;
            }
        });
        return opened;
    }
}
