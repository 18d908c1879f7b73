package wold.gateway.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.util.AsciiString;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HexFormat;
import java.util.Locale;
import java.util.function.BiConsumer;
import java.util.zip.CRC32;

/** The headers that responses carry in every HTTP version. */
final class ResponseHeaders {
    static final AsciiString REQUEST_ID = AsciiString.cached("x-amzn-requestid");
    static final int REQUEST_ID_CHARS = 16;

    private static final AsciiString CRC_32 = AsciiString.cached("x-amz-crc32");
    private static final AsciiString RETRY_AFTER = AsciiString.cached("x-amz-retry-after");
    private static final HexFormat HEX = HexFormat.of();
    private static final DateTimeFormatter DATE_FORMAT = DateTimeFormatter.ofPattern(
                    "EEE, dd MMM uuuu HH:mm:ss 'GMT'", Locale.US)
            .withZone(ZoneOffset.UTC);

    private final CRC32 crc = new CRC32();
    private long nextRequestId;
    private long second = Long.MIN_VALUE;
    private String date = "";

    ResponseHeaders(long firstRequestId, long wallMillis) {
        nextRequestId = firstRequestId;
        setTime(wallMillis);
    }

    void setTime(long wallMillis) {
        if (wallMillis / 1000 != second) {
            second = wallMillis / 1000;
            date = DATE_FORMAT.format(Instant.ofEpochSecond(second));
        }
    }

    /** Returns the second of the {@code Date} header. */
    long getSecond() {
        return second;
    }

    String createRequestId() {
        return HEX.toHexDigits(nextRequestId++);
    }

    /** Lists every header but the request id. They depend only on {@code response} and {@link #getSecond}. */
    void listHeaders(Response response, BiConsumer<AsciiString, String> sink) {
        crc.reset();
        crc.update(response.body());
        sink.accept(HttpHeaderNames.CONTENT_TYPE, response.contentType());
        sink.accept(HttpHeaderNames.CONTENT_LENGTH, Integer.toString(response.body().length));
        sink.accept(HttpHeaderNames.DATE, date);
        sink.accept(CRC_32, Long.toString(crc.getValue()));
        if (response.retryAfterMillis() >= 0) {
            sink.accept(RETRY_AFTER, Integer.toString(response.retryAfterMillis()));
        }
    }
}
