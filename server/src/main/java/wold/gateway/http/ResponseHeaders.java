package wold.gateway.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HexFormat;
import java.util.Locale;
import java.util.function.BiConsumer;
import java.util.zip.CRC32;
import wold.codec.ByteWriter;

/** The headers that responses carry in every HTTP version. */
final class ResponseHeaders {
    private static final Name CONTENT_TYPE = new Name("content-type", 31);
    private static final Name CONTENT_LENGTH = new Name("content-length", 28);
    private static final Name DATE = new Name("date", 33);
    private static final Name CRC_32 = new Name("x-amz-crc32", 0);
    private static final Name RETRY_AFTER = new Name("x-amz-retry-after", 0);
    private static final Name REQUEST_ID = new Name("x-amzn-requestid", 0);
    private static final Name STATUS = new Name(":status", 8);
    private static final int REQUEST_ID_CHARS = 16;
    private static final String BLANK_REQUEST_ID = "0".repeat(REQUEST_ID_CHARS);
    private static final HexFormat HEX = HexFormat.of();
    private static final DateTimeFormatter DATE_FORMAT = DateTimeFormatter.ofPattern(
                    "EEE, dd MMM uuuu HH:mm:ss 'GMT'", Locale.US)
            .withZone(ZoneOffset.UTC);

    private final CRC32 crc = new CRC32();
    private final ByteWriter head = new ByteWriter(256);
    private long nextRequestId;
    private long second = Long.MIN_VALUE;
    private String date = "";

    /** {@code staticIndex} is the name's index in HPACK's static table, or 0. */
    private record Name(String text, int staticIndex) {}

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

    long allocateRequestId() {
        return nextRequestId++;
    }

    /** Overwrites the end of {@code encodedHead} with {@code requestId}. */
    static byte[] assignRequestId(byte[] encodedHead, long requestId) {
        long id = requestId;
        for (int count = 1; count <= REQUEST_ID_CHARS; count++, id >>>= 4) {
            encodedHead[encodedHead.length - count] = (byte) HEX.toLowHexDigit((int) id);
        }
        return encodedHead;
    }

    byte[] encodeHttp1Head(Response response) {
        head.truncate(0)
                .writeAscii("HTTP/1.1 ")
                .writeAscii(Integer.toString(response.status()))
                .writeByte(' ')
                .writeAscii(HttpResponseStatus.valueOf(response.status()).reasonPhrase());
        listHeaders(
                response,
                (name, value) -> head.writeAscii("\r\n")
                        .writeAscii(name.text())
                        .writeAscii(": ")
                        .writeAscii(value));
        return head.toByteArray();
    }

    /** Does not use HPACK's dynamic table, so the block is valid on every connection. */
    byte[] encodeHttp2Head(Response response) {
        head.truncate(0);
        writeLiteral(STATUS, Integer.toString(response.status()));
        listHeaders(response, this::writeLiteral);
        return head.toByteArray();
    }

    /** RFC 7541, section 6.2.2. */
    private void writeLiteral(Name name, String value) {
        writeInteger(name.staticIndex(), 0x0F);
        if (name.staticIndex() == 0) {
            writeInteger(name.text().length(), 0x7F).writeAscii(name.text());
        }
        writeInteger(value.length(), 0x7F).writeAscii(value);
    }

    private ByteWriter writeInteger(int value, int prefixMask) {
        return value < prefixMask
                ? head.writeByte(value)
                : head.writeByte(prefixMask).writeVarint(value - prefixMask);
    }

    /** The headers depend only on {@code response} and {@link #getSecond}. The last one is a blank request id. */
    private void listHeaders(Response response, BiConsumer<Name, String> sink) {
        StreamedBody streamed = response.streamedBody();
        crc.reset();
        crc.update(response.body());
        sink.accept(CONTENT_TYPE, response.contentType());
        sink.accept(CONTENT_LENGTH, Long.toString(streamed == null ? response.body().length : streamed.length()));
        sink.accept(DATE, date);
        sink.accept(CRC_32, Long.toString(streamed == null ? crc.getValue() : streamed.checksum()));
        if (response.retryAfterMillis() >= 0) {
            sink.accept(RETRY_AFTER, Integer.toString(response.retryAfterMillis()));
        }
        sink.accept(REQUEST_ID, BLANK_REQUEST_ID);
    }
}
