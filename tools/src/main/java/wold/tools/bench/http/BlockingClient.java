package wold.tools.bench.http;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.netty.channel.EventLoop;
import io.netty.util.AsciiString;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import wold.client.RetryPolicy;
import wold.tools.bench.BenchException;

/** Calls the API from virtual threads, for everything except the measured purchases. Thread-safe. */
public final class BlockingClient implements AutoCloseable {
    private static final int MISSING_TABLE_RETRIES = 20;
    private static final int MISSING_TABLE_BACKOFF_MILLIS = 250;

    private final List<LoopClient> clients;
    private final int[] sites;
    private final RetryPolicy policy;

    /** {@code sites} are the indexes of the sites whose nodes receive the requests. */
    public BlockingClient(List<EventLoop> loops, ClientSettings settings, int[] sites, RetryPolicy policy) {
        this.sites = sites;
        this.policy = policy;
        clients = loops.stream()
                .map(loop -> new LoopClient(loop, settings, policy.requestTimeoutMillis()))
                .toList();
    }

    private BlockingClient(BlockingClient original, int[] sites) {
        clients = original.clients;
        policy = original.policy;
        this.sites = sites;
    }

    /** Returns a client that shares this one's connections and sends to {@code newSites}. */
    public BlockingClient withSites(int[] newSites) {
        return new BlockingClient(this, newSites);
    }

    /** Sends one request, without retries. */
    public Reply send(String operation, byte[] body, boolean hasInvocationId) {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        LoopClient client = clients.get(random.nextInt(clients.size()));
        int site = sites[random.nextInt(sites.length)];
        AsciiString target = LoopClient.createTarget(operation);
        var reply = new CompletableFuture<Reply>();
        client.getLoop().execute(() -> client.send(site, target, body, hasInvocationId, reply::complete));
        return reply.join();
    }

    /** Sends one request to the first site, with an invocation id that the caller repeats when it resends. */
    public Reply sendInvocation(String operation, byte[] body, String invocationId) {
        LoopClient client = clients.getFirst();
        AsciiString target = LoopClient.createTarget(operation);
        var reply = new CompletableFuture<Reply>();
        client.getLoop()
                .execute(() ->
                        client.sendInvocation(sites[0], target, body, new AsciiString(invocationId), reply::complete));
        return reply.join();
    }

    /** Repeats an idempotent request until its reply is a success or a permanent error, or the deadline passes. */
    public Reply sendWithRetries(String operation, byte[] body) {
        long startNanos = System.nanoTime();
        for (int retryCount = 0; ; retryCount++) {
            Reply reply = send(operation, body, false);
            if (!reply.isTransientFailure()) {
                return reply;
            }
            waitBeforeRetry(operation, reply, retryCount, startNanos);
        }
    }

    /** Sleeps for the policy's backoff after {@code reply}. Throws if the deadline of {@code startNanos} has passed. */
    public void waitBeforeRetry(String operation, Reply reply, int retryCount, long startNanos) {
        long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
        switch (policy.decideRetry(
                RetryPolicy.Failure.THROTTLED,
                retryCount,
                reply.retryAfterMillis(),
                elapsedMillis,
                ThreadLocalRandom.current())) {
            case RetryPolicy.Retry retry -> sleepMillis(retry.delayMillis());
            case RetryPolicy.GiveUp _ ->
                throw new BenchException("%s did not succeed within %d ms; last reply: %.500s"
                        .formatted(operation, policy.deadlineMillis(), reply.describe()));
        }
    }

    /** Returns the reply to an idempotent request, and throws unless that is a success. */
    public Reply callRaw(String operation, byte[] body) {
        Reply reply = sendWithRetries(operation, body);
        // Nodes learn of a new table asynchronously.
        for (int count = 0; count < MISSING_TABLE_RETRIES && reply.isError("ResourceNotFoundException"); count++) {
            sleepMillis(MISSING_TABLE_BACKOFF_MILLIS);
            reply = sendWithRetries(operation, body);
        }
        return requireSuccess(operation, reply);
    }

    /** As {@link #callRaw}, with {@code request} serialized as JSON and the response parsed. */
    @CanIgnoreReturnValue
    public JsonNode call(String operation, Object request) {
        return parseBody(callRaw(operation, encodeRequest(request)));
    }

    @CanIgnoreReturnValue
    public static Reply requireSuccess(String operation, Reply reply) {
        if (!reply.isSuccess()) {
            throw new BenchException("%s failed: %.500s".formatted(operation, reply.describe()));
        }
        return reply;
    }

    public static byte[] encodeRequest(Object request) {
        return JsonMapper.shared().writeValueAsBytes(request);
    }

    public static JsonNode parseBody(Reply reply) {
        return JsonMapper.shared().readTree(reply.body());
    }

    /** Throws if the thread is interrupted, which is how a failed parallel step stops its other tasks. */
    public static void sleepMillis(long millis) {
        try {
            Thread.sleep(millis);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new BenchException("the benchmark was interrupted", e);
        }
    }

    @Override
    public void close() {
        clients.forEach(LoopClient::close);
    }
}
