package wold.gateway.http;

import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;
import wold.gateway.signature.SignatureHeaders;

/**
 * An HTTP response. The body is never modified, so one instance can answer many requests.
 *
 * @param retryAfterMillis the value of {@code x-amz-retry-after}, or {@link #NO_RETRY_HINT}
 * @param streamedBody if not null, it replaces {@code body}, which is then empty
 */
public record Response(
        int status,
        String contentType,
        byte[] body,
        int retryAfterMillis,
        @Nullable StreamedBody streamedBody) {
    public static final int NO_RETRY_HINT = -1;
    public static final Response EMPTY_JSON = createJson(200, new byte[] {'{', '}'});

    public Response(int status, String contentType, byte[] body, int retryAfterMillis) {
        this(status, contentType, body, retryAfterMillis, null);
    }

    public static Response createStreamedJson(int status, StreamedBody body) {
        return new Response(status, SignatureHeaders.JSON_CONTENT_TYPE, new byte[0], NO_RETRY_HINT, body);
    }

    public static Response createJson(int status, byte[] body) {
        return new Response(status, SignatureHeaders.JSON_CONTENT_TYPE, body, NO_RETRY_HINT);
    }

    public Response withRetryHint(int newRetryAfterMillis) {
        return new Response(status, contentType, body, newRetryAfterMillis, streamedBody);
    }

    public static Response createText(int status, String contentType, String text) {
        return new Response(status, contentType, text.getBytes(StandardCharsets.UTF_8), NO_RETRY_HINT);
    }

    /** Returns the charge for this response and its exchange while they wait for the client. */
    int getRetainedBytes() {
        return Exchange.OVERHEAD_BYTES + (streamedBody == null ? body.length : streamedBody.retainedBytes());
    }
}
