package wold.tools.bench.operations;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.function.ToIntFunction;
import org.HdrHistogram.Histogram;
import tools.jackson.databind.JsonNode;
import wold.tools.bench.BenchException;
import wold.tools.bench.Parallel;
import wold.tools.bench.http.BlockingClient;
import wold.tools.bench.http.Reply;
import wold.tools.bench.report.Report;

/** Clients that repeat one operation, each sending its next request when the previous one has been answered. */
final class ClosedLoop {
    private static final int BACKOFF_MILLIS = 50;

    private final AtomicLong sequence = new AtomicLong();
    private final CompletableFuture<Void> clients;
    private volatile boolean stopped;
    private long startNanos = System.nanoTime();
    private final Histogram latencyMicros = new Histogram(3);
    private long itemCount;
    private long retryableCount;

    /**
     * An operation at one size.
     *
     * @param requests creates the request with the given sequence number, as an object that serializes to JSON
     * @param itemCounter returns the number of items that a response covers, and throws if the response is wrong
     */
    record Operation(String name, String size, LongFunction<Object> requests, ToIntFunction<JsonNode> itemCounter) {}

    ClosedLoop(BlockingClient client, Operation operation, int clientCount) {
        clients = CompletableFuture.runAsync(
                () -> Parallel.runTasks(clientCount, clientCount, _ -> runClient(client, operation)),
                Thread::startVirtualThread);
    }

    private void runClient(BlockingClient client, Operation operation) {
        while (!stopped) {
            byte[] body = BlockingClient.encodeRequest(operation.requests().apply(sequence.getAndIncrement()));
            long sentNanos = System.nanoTime();
            Reply reply = client.send(operation.name(), body, true);
            long elapsedNanos = System.nanoTime() - sentNanos;
            if (isRetryable(reply)) {
                recordRetryable();
                BlockingClient.sleepMillis(BACKOFF_MILLIS);
            } else {
                JsonNode response = BlockingClient.parseBody(BlockingClient.requireSuccess(operation.name(), reply));
                recordSuccess(elapsedNanos, operation.itemCounter().applyAsInt(response));
            }
        }
    }

    private static boolean isRetryable(Reply reply) {
        return !reply.isSuccess()
                && (reply.isIndeterminate()
                        || reply.isThrottled()
                        || reply.isError("TransactionInProgressException")
                        || reply.getText().contains("TransactionConflict"));
    }

    private synchronized void recordRetryable() {
        retryableCount++;
    }

    private synchronized void recordSuccess(long elapsedNanos, int items) {
        latencyMicros.recordValue(TimeUnit.NANOSECONDS.toMicros(elapsedNanos));
        itemCount += items;
    }

    /** Discards what has been recorded so far. */
    synchronized void endWarmup() {
        startNanos = System.nanoTime();
        latencyMicros.reset();
        itemCount = 0;
        retryableCount = 0;
    }

    /** Adds the figures so far to {@code line}, and returns the number of successful requests. */
    @CanIgnoreReturnValue
    synchronized long addFigures(Report.Line line) {
        long successCount = latencyMicros.getTotalCount();
        line.addDecimal("requests_per_s", 1e9 * successCount / (System.nanoTime() - startNanos), 1)
                .addDecimal("items_per_request", (double) itemCount / successCount, 1)
                .addLatencies(latencyMicros)
                .add("unsuccessful", retryableCount);
        return successCount;
    }

    /** Waits for the requests in flight. Throws if a client received a wrong response. */
    void stopClients() {
        stopped = true;
        try {
            clients.join();
        } catch (CompletionException e) {
            throw new BenchException("an operation failed", Objects.requireNonNullElse(e.getCause(), e));
        }
    }
}
