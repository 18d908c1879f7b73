package wold.gateway;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.util.AsciiString;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import wold.gateway.header.HeaderName;
import wold.gateway.http.Exchange;

/** Reads the headers by which AWS SDKs identify a call and number its attempts. */
final class RetryHeaders {
    private static final String ATTEMPT_PREFIX = "attempt=";
    private static final String MAX_PREFIX = "max=";
    private static final int MAX_ATTEMPT_NUMBER = 1_000;

    /** These SDKs draw each invocation id from the system's random source, so no two calls share one, even after a fork. */
    private static final List<String> UNIQUE_ID_USER_AGENTS =
            List.of("aws-sdk-dotnet", "Botocore/", "aws-sdk-js/3", "aws-sdk-go-v2/");

    private static final HeaderName USER_AGENT = HeaderName.resolveName(HttpHeaderNames.USER_AGENT);

    private RetryHeaders() {}

    static @Nullable AsciiString getInvocationId(Exchange exchange) {
        AsciiString invocationId = exchange.getHeader(HeaderName.INVOCATION_ID);
        return invocationId != null ? invocationId : exchange.getHeader(HeaderName.AWS_INVOCATION_ID);
    }

    static boolean isRetry(Exchange exchange) {
        return getAttemptNumber(exchange) > 1;
    }

    /** Returns whether this is a first attempt, and its client declares that it can make further ones. */
    static boolean announcesRetry(Exchange exchange) {
        AsciiString members = exchange.getHeader(HeaderName.SDK_REQUEST);
        int offset = members == null ? -1 : members.indexOf(MAX_PREFIX);
        return members != null
                && offset >= 0
                && getAttemptNumber(exchange) == 1
                && parseNumber(members, offset + MAX_PREFIX.length()) > 1;
    }

    /**
     * Returns 31 bits of the verified signature of a first attempt whose id another call may share. Returns 0 for other requests, which
     * get the outcome of any request with their id.
     */
    static int getFirstAttemptNonce(Exchange exchange) {
        if (getAttemptNumber(exchange) != 1 || hasUniqueId(exchange)) {
            return 0;
        }
        AsciiString authorization = Objects.requireNonNull(exchange.getHeader(HeaderName.AUTHORIZATION));
        return HexFormat.fromHexDigits(
                        authorization, authorization.length() - 2 * Integer.BYTES, authorization.length())
                | 1;
    }

    private static boolean hasUniqueId(Exchange exchange) {
        AsciiString userAgent = exchange.getHeader(USER_AGENT);
        return userAgent != null && UNIQUE_ID_USER_AGENTS.stream().anyMatch(userAgent::contains);
    }

    /** Returns 1 for a first attempt, and at most 0 if the request has no number. */
    private static int getAttemptNumber(Exchange exchange) {
        AsciiString members = exchange.getHeader(HeaderName.SDK_REQUEST);
        if (members != null) {
            int offset = members.indexOf(ATTEMPT_PREFIX);
            return offset < 0 ? 0 : parseNumber(members, offset + ATTEMPT_PREFIX.length());
        }
        AsciiString retryCountAndDelay = exchange.getHeader(HeaderName.AWS_SDK_RETRY);
        return retryCountAndDelay == null ? 0 : parseNumber(retryCountAndDelay, 0) + 1;
    }

    /** Returns the decimal number at {@code offset}, or -1 if there is none. */
    private static int parseNumber(AsciiString text, int offset) {
        int number = -1;
        for (int index = offset; index < text.length() && Character.isDigit(text.charAt(index)); index++) {
            number = Math.min(Math.max(number, 0) * 10 + text.charAt(index) - '0', MAX_ATTEMPT_NUMBER);
        }
        return number;
    }
}
