package wold.tools.bench.http;

import io.netty.buffer.ByteBuf;
import io.netty.util.AsciiString;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import wold.client.RetryPolicy;

/** One request and its reply as it accumulates. Completes exactly once; a reply after the timeout is dropped. */
final class ClientExchange {
    private static final byte[] EMPTY = new byte[0];

    final AsciiString target;
    final boolean hasInvocationId;
    final long deadlineNanos;
    final NodeClient node;
    private byte[] requestBody;
    private @Nullable Consumer<Reply> callback;
    private int status;
    private int retryAfterMillis = RetryPolicy.NO_HINT;
    private byte[] responseBody = EMPTY;
    private int responseLength;
    private @Nullable CharSequence date;

    /** The caller's invocation id, which replaces the random one. */
    @Nullable
    AsciiString invocationId;

    /** The value of {@code attempt} in the {@code amz-sdk-request} header. */
    int attemptNumber = 1;

    /** The HTTP/2 stream, or 0 until the request is written. */
    int streamId;

    /** Tells the connection that holds this request that it has timed out. */
    Consumer<ClientExchange> timeoutListener = _ -> {};

    ClientExchange(
            AsciiString target,
            byte[] requestBody,
            boolean hasInvocationId,
            long deadlineNanos,
            NodeClient node,
            Consumer<Reply> callback) {
        this.target = target;
        this.requestBody = requestBody;
        this.hasInvocationId = hasInvocationId;
        this.deadlineNanos = deadlineNanos;
        this.node = node;
        this.callback = callback;
    }

    int getRequestLength() {
        return requestBody.length;
    }

    /** Hands over the body, so that a request in flight does not keep it from being collected. */
    byte[] takeRequestBody() {
        byte[] body = requestBody;
        requestBody = EMPTY;
        return body;
    }

    void acceptHeaders(int status, int retryAfterMillis, @Nullable CharSequence date) {
        this.date = date;
        this.status = status;
        this.retryAfterMillis = retryAfterMillis;
    }

    void acceptData(ByteBuf data) {
        int requiredLength = responseLength + data.readableBytes();
        if (requiredLength > responseBody.length) {
            responseBody = Arrays.copyOf(responseBody, Math.max(requiredLength, 2 * responseBody.length));
        }
        data.getBytes(data.readerIndex(), responseBody, responseLength, data.readableBytes());
        responseLength = requiredLength;
    }

    void finishResponse() {
        byte[] body =
                responseLength == responseBody.length ? responseBody : Arrays.copyOf(responseBody, responseLength);
        responseBody = EMPTY;
        node.recordResponse(status);
        var reply = new Reply(status, body, retryAfterMillis);
        if (date != null && reply.isClockSkewed()) {
            node.correctClock(date);
        }
        complete(reply);
    }

    boolean isComplete() {
        return callback == null;
    }

    void complete(Reply reply) {
        Consumer<Reply> pendingCallback = callback;
        callback = null;
        if (pendingCallback != null) {
            pendingCallback.accept(reply);
        }
    }
}
