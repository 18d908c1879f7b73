package wold.tools.command;

import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import wold.client.stream.StreamRecord;
import wold.client.stream.StreamTransaction;

/** The standard output of {@code stream read}. A signal ends it between two lines, so that a later process can append to it. */
final class TransactionOutput {
    private static final Path STANDARD_OUTPUT = Path.of("/dev/stdout");

    /** How long a signal waits for a consumer that does not read. */
    private static final int LAST_LINE_TIMEOUT_SECONDS = 10;

    /** Unlike System.out, it reports a closed pipe, so the position does not pass unwritten transactions. */
    private final OutputStream output =
            new BufferedOutputStream(new FailStopOutputStream(new FileOutputStream(FileDescriptor.out)), 1 << 16);

    /** Held during each line, and by the shutdown hook until the process ends. */
    private final Lock lineLock = new ReentrantLock(true);

    private final boolean isFile = Files.isRegularFile(STANDARD_OUTPUT);

    TransactionOutput() throws IOException {
        Runtime.getRuntime().addShutdownHook(new Thread(this::waitForLastLine));
        if (isFile && Files.isReadable(STANDARD_OUTPUT) && endsInsideLine()) {
            output.write('\n');
        }
    }

    /** SIGKILL or a power loss leaves such a file. */
    private static boolean endsInsideLine() throws IOException {
        try (var file = new RandomAccessFile(STANDARD_OUTPUT.toFile(), "r")) {
            file.seek(Math.max(0, file.length() - 1));
            int lastByte = file.read();
            return lastByte >= 0 && lastByte != '\n';
        }
    }

    void writeTransaction(StreamTransaction transaction) throws IOException {
        lineLock.lock();
        try {
            writeLine(transaction);
        } finally {
            lineLock.unlock();
        }
    }

    void flushLines() throws IOException {
        output.flush();
    }

    /** Makes the flushed lines survive a power loss. Pipes and terminals cannot be synced. */
    void syncLines() throws IOException {
        if (isFile) {
            FileDescriptor.out.sync();
        }
    }

    private void waitForLastLine() {
        CompletableFuture.runAsync(this::finishLastLine, Thread.ofPlatform()::start)
                .completeOnTimeout(null, LAST_LINE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .join();
    }

    @SuppressWarnings("LockNotBeforeTry")
    private void finishLastLine() {
        lineLock.lock();
        try {
            output.flush();
        } catch (IOException _) {
            // The saved position precedes these lines.
        }
    }

    /** Positions and table names have no characters that JSON escapes. */
    private void writeLine(StreamTransaction transaction) throws IOException {
        String separator = "{\"position\":\"" + transaction.position() + "\",\"records\":[";
        for (StreamRecord record : transaction.records()) {
            output.write(
                    (separator + "{\"tableName\":\"" + record.getTableName() + "\",").getBytes(StandardCharsets.UTF_8));
            output.write(record.getJson(), 1, record.getJson().length - 1);
            separator = ",";
        }
        output.write("]}\n".getBytes(StandardCharsets.UTF_8));
    }
}
