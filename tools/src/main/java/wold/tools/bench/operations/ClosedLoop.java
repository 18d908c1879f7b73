package wold.tools.bench.operations;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.function.ToIntFunction;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import wold.tools.bench.BenchException;
import wold.tools.bench.http.BlockingClient;
import wold.tools.bench.http.Reply;
import wold.tools.bench.operations.ClientCountController.Step;
import wold.tools.bench.report.Report;

/** Clients that repeat one operation, each sending its next request when the previous one has been answered. */
final class ClosedLoop {
    private static final int BACKOFF_MILLIS = 50;

    private final AtomicLong sequence = new AtomicLong();
    private final BlockingClient client;
    private final Operation operation;
    private final ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor();
    private volatile @Nullable RuntimeException failure;
    private int runningClientCount;
    private int expectedClientCount;
    private Step step = new Step(0, 0, 0);
    private long startNanos = System.nanoTime();
    private final Histogram latencyMicros = new Histogram(3);
    private long itemCount;
    private long retryableCount;

    /**
     * An operation at one size.
     *
     * @param requests creates the request with the given sequence number, as an object that serializes to JSON
     * @param itemCounter returns the number of items that a response covers, and throws if the response is wrong
     * @param setup precedes each request, with the same sequence number; its latency is not recorded
     */
    record Operation(
            String name,
            String size,
            LongFunction<Object> requests,
            ToIntFunction<JsonNode> itemCounter,
            @Nullable Operation setup) {
        Operation(String name, String size, LongFunction<Object> requests, ToIntFunction<JsonNode> itemCounter) {
            this(name, size, requests, itemCounter, null);
        }
    }

    ClosedLoop(BlockingClient client, Operation operation, int clientCount) {
        this.client = client;
        this.operation = operation;
        setClientCount(clientCount);
    }

    /** Surplus clients stop after their current request. */
    synchronized void setClientCount(int clientCount) {
        expectedClientCount = clientCount;
        for (; runningClientCount < clientCount; runningClientCount++) {
            clients.execute(this::runClient);
        }
    }

    private synchronized boolean removeSurplusClient() {
        boolean isSurplus = runningClientCount > expectedClientCount;
        runningClientCount -= isSurplus ? 1 : 0;
        return isSurplus;
    }

    private void runClient() {
        try {
            while (failure == null && !removeSurplusClient()) {
                runOperation();
            }
        } catch (RuntimeException e) {
            failure = e;
        }
    }

    private void runOperation() {
        long number = sequence.getAndIncrement();
        Operation setup = operation.setup();
        if (setup != null
                && sendRequest(
                                setup,
                                BlockingClient.encodeRequest(setup.requests().apply(number)))
                        == null) {
            return;
        }
        byte[] body = BlockingClient.encodeRequest(operation.requests().apply(number));
        long sentNanos = System.nanoTime();
        Reply reply = sendRequest(operation, body);
        long elapsedMicros = TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - sentNanos);
        if (reply != null) {
            recordSuccess(elapsedMicros, operation.itemCounter().applyAsInt(BlockingClient.parseBody(reply)));
        }
    }

    /** Returns the successful reply, or null after a retryable failure and its backoff. */
    private @Nullable Reply sendRequest(Operation sentOperation, byte[] body) {
        Reply reply = client.send(sentOperation.name(), body, true);
        if (!isRetryable(reply)) {
            return BlockingClient.requireSuccess(sentOperation.name(), reply);
        }
        recordRetryable();
        BlockingClient.sleepMillis(BACKOFF_MILLIS);
        return null;
    }

    private static boolean isRetryable(Reply reply) {
        return !reply.isSuccess()
                && (reply.isTransientFailure()
                        || reply.isError("TransactionInProgressException")
                        || reply.getText().contains("TransactionConflict"));
    }

    private synchronized void recordRetryable() {
        retryableCount++;
        step = new Step(step.successCount(), step.latencySumMicros(), step.retryableCount() + 1);
    }

    private synchronized void recordSuccess(long elapsedMicros, int items) {
        latencyMicros.recordValue(elapsedMicros);
        itemCount += items;
        step = new Step(step.successCount() + 1, step.latencySumMicros() + elapsedMicros, step.retryableCount());
    }

    /** Returns the responses since the previous call. */
    synchronized Step endStep() {
        Step endedStep = step;
        step = new Step(0, 0, 0);
        return endedStep;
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
        line.add("clients", expectedClientCount)
                .addDecimal("requests_per_s", 1e9 * successCount / (System.nanoTime() - startNanos), 1)
                .addDecimal("items_per_request", (double) itemCount / successCount, 1)
                .addLatencies(latencyMicros)
                .add("unsuccessful", retryableCount);
        return successCount;
    }

    /** Waits for the requests in flight. Throws if a client received a wrong response. */
    void stopClients() {
        setClientCount(0);
        clients.close();
        RuntimeException cause = failure;
        if (cause != null) {
            throw new BenchException("the operation " + operation.name() + " failed", cause);
        }
    }
}
