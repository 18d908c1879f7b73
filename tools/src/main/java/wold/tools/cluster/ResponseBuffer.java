package wold.tools.cluster;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Collects one response's body under an idle timeout. Any thread may call it. */
final class ResponseBuffer {
    private final List<byte[]> chunks = new ArrayList<>();
    private volatile long lastActivityNanos = System.nanoTime();

    synchronized void addChunk(byte[] chunk) {
        chunks.add(chunk);
        lastActivityNanos = System.nanoTime();
    }

    /** Returns the body, and releases its chunks. */
    synchronized byte[] takeBody() {
        ByteBuffer body = ByteBuffer.allocate(
                chunks.stream().mapToInt(chunk -> chunk.length).sum());
        chunks.forEach(body::put);
        chunks.clear();
        return body.array();
    }

    /** Throws {@link TimeoutException} once no chunk has arrived for {@code idleTimeout}. */
    <T> T awaitResponse(Future<T> response, Duration idleTimeout)
            throws ExecutionException, InterruptedException, TimeoutException {
        while (true) {
            long activityNanos = lastActivityNanos;
            try {
                return response.get(activityNanos + idleTimeout.toNanos() - System.nanoTime(), TimeUnit.NANOSECONDS);
            } catch (TimeoutException exception) {
                if (activityNanos == lastActivityNanos) {
                    throw exception;
                }
            }
        }
    }
}
