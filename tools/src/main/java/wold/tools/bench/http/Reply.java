package wold.tools.bench.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import wold.client.RetryPolicy;

/**
 * An HTTP response, or the absence of one.
 *
 * @param status 0 after a timeout or a connection failure, and -1 for a request that was never sent; the body
 *     then describes the cause
 */
public record Reply(int status, byte[] body, int retryAfterMillis) {
    static final Reply TIMEOUT = createFailure("the request timed out");

    static final Reply UNSENT =
            new Reply(-1, "no connection became free before the timeout".getBytes(UTF_8), RetryPolicy.NO_HINT);

    static Reply createFailure(String description) {
        return new Reply(0, description.getBytes(UTF_8), RetryPolicy.NO_HINT);
    }

    public boolean isSuccess() {
        return status == 200;
    }

    public boolean isUnsent() {
        return status < 0;
    }

    /** Returns whether a write that received this reply may or may not apply. */
    public boolean isIndeterminate() {
        return status == 0 || status >= 500;
    }

    public boolean hasResponse() {
        return status > 0;
    }

    /** Returns whether the same request may succeed when it is sent again. */
    public boolean isTransientFailure() {
        return isUnsent() || isIndeterminate() || isThrottled();
    }

    /** Compares in place, because most replies are errors under overload. The body starts with {@code __type}. */
    public boolean isError(String errorName) {
        if (status != 400) {
            return false;
        }
        int offset = 0;
        while (offset < body.length && body[offset++] != '#') {}
        int matchedCount = 0;
        while (offset < body.length
                && matchedCount < errorName.length()
                && body[offset] == errorName.charAt(matchedCount)) {
            offset++;
            matchedCount++;
        }
        return matchedCount == errorName.length() && offset < body.length && body[offset] == '"';
    }

    /** Returns whether the node refused the request because its signing time is too far from the node's clock. */
    public boolean isClockSkewed() {
        return isError("InvalidSignatureException") && getText().contains("from the server's time");
    }

    public boolean isThrottled() {
        return isError("ThrottlingException");
    }

    public String getText() {
        return new String(body, UTF_8);
    }

    public String describe() {
        return hasResponse() ? "HTTP " + status + " " + getText() : getText();
    }
}
