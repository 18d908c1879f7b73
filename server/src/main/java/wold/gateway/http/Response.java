package wold.gateway.http;

import java.nio.charset.StandardCharsets;
import wold.gateway.signature.SignatureHeaders;

/**
 * An HTTP response. The body is never modified, so one instance can answer many requests.
 *
 * @param retryAfterMillis the value of {@code x-amz-retry-after}, or {@link #NO_RETRY_HINT}
 */
public record Response(int status, String contentType, byte[] body, int retryAfterMillis) {
    public static final int NO_RETRY_HINT = -1;
    public static final Response EMPTY_JSON = createJson(200, new byte[] {'{', '}'});

    public static Response createJson(int status, byte[] body) {
        return new Response(status, SignatureHeaders.JSON_CONTENT_TYPE, body, NO_RETRY_HINT);
    }

    public Response withRetryHint(int newRetryAfterMillis) {
        return new Response(status, contentType, body, newRetryAfterMillis);
    }

    public static Response createText(int status, String contentType, String text) {
        return new Response(status, contentType, text.getBytes(StandardCharsets.UTF_8), NO_RETRY_HINT);
    }
}
