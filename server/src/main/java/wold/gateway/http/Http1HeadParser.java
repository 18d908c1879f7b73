package wold.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.util.AsciiString;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import wold.codec.AsciiScans;
import wold.gateway.header.HeaderName;

/**
 * Parses the usual head of an API request: {@code POST /}, complete in the input, with printable ASCII headers, one
 * {@code Content-Length}, and nothing that affects the connection. Netty's decoder takes every other head. One loop
 * uses an instance.
 */
final class Http1HeadParser {
    static final int UNUSUAL = -1;

    private static final byte[] REQUEST_LINE =
            AsciiString.of("POST / HTTP/1.1\r\n").toByteArray();
    private static final AsciiString ROOT_PATH = AsciiString.cached("/");
    private static final int MAX_HEAD_BYTES = 2048;

    /** A length of so many digits is below {@link HttpSettings#MAX_BODY_BYTES}. */
    private static final int MAX_LENGTH_DIGITS = 7;

    private static final int NAME_SLOT_BITS = 8;

    /** The names that SDKs send differ within so many bytes. */
    private static final int HASHED_LINE_BYTES = 12;

    private static final int MAX_CACHED_NAME_BYTES = 64;

    /** A direct-mapped cache of validated names, by the start of their line. */
    private final @Nullable CachedName[] names = new CachedName[1 << NAME_SLOT_BITS];

    /** {@code prefix} is the name as the client wrote it, and the colon. */
    private record CachedName(byte[] prefix, HeaderName name) {}

    /** Consumes the head and returns the length of the body, or consumes nothing and returns {@link #UNUSUAL}. */
    int parseHead(ByteBuf input, HeaderList headers) {
        int limit = Math.min(input.readableBytes(), MAX_HEAD_BYTES);
        byte[] text = headers.loadText(input, limit);
        int position = REQUEST_LINE.length;
        if (!Arrays.equals(text, 0, Math.min(position, limit), REQUEST_LINE, 0, position)) {
            return UNUSUAL;
        }
        headers.addHeader(HeaderName.METHOD, HttpMethod.POST.asciiName());
        headers.addHeader(HeaderName.PATH, ROOT_PATH);
        while (true) {
            int lineEnd = AsciiScans.findSpecialByte(text, position, limit);
            if (lineEnd + 1 >= limit || text[lineEnd] != '\r' || text[lineEnd + 1] != '\n') {
                return UNUSUAL;
            }
            if (lineEnd == position) {
                break;
            }
            if (!parseHeader(text, position, lineEnd, headers)) {
                return UNUSUAL;
            }
            position = lineEnd + 2;
        }
        int bodyLength = findBodyLength(headers);
        if (bodyLength != UNUSUAL) {
            input.skipBytes(position + 2);
        }
        return bodyLength;
    }

    /** The byte at {@code end} is a carriage return. */
    private boolean parseHeader(byte[] text, int start, int end, HeaderList headers) {
        int slot = end - start < HASHED_LINE_BYTES
                ? 0
                : AsciiScans.hashEnds(text, start, start + HASHED_LINE_BYTES) >>> (Integer.SIZE - NAME_SLOT_BITS);
        CachedName cached = names[slot];
        if (cached == null
                || !Arrays.equals(
                        text,
                        start,
                        Math.min(end, start + cached.prefix.length),
                        cached.prefix,
                        0,
                        cached.prefix.length)) {
            cached = parseName(text, start);
            if (cached == null) {
                return false;
            }
            names[slot] = cached.prefix.length <= MAX_CACHED_NAME_BYTES ? cached : null;
        }
        int valueStart = start + cached.prefix.length;
        while (text[valueStart] == ' ') {
            valueStart++;
        }
        headers.addHeader(
                cached.name,
                new AsciiString(text, valueStart, end - valueStart, false),
                cached.prefix.length - 1 + end - valueStart);
        return text[end - 1] != ' ';
    }

    private static @Nullable CachedName parseName(byte[] text, int start) {
        int colon = start;
        for (byte next; (next = text[colon]) != ':'; colon++) {
            int lowercase = next | 0x20;
            if ((lowercase < 'a' || lowercase > 'z') && next != '-' && !isDigit(next)) {
                return null;
            }
        }
        byte[] prefix = Arrays.copyOfRange(text, start, colon + 1);
        return colon == start
                ? null
                : new CachedName(
                        prefix, HeaderName.resolveName(new AsciiString(prefix, 0, colon - start, false).toLowerCase()));
    }

    private static int findBodyLength(HeaderList headers) {
        AsciiString digits = headers.findValue(HeaderName.CONTENT_LENGTH);
        AsciiString connection = headers.findValue(HeaderName.CONNECTION);
        if (digits == null
                || digits.isEmpty()
                || digits.length() > MAX_LENGTH_DIGITS
                || (connection != null && !connection.contentEqualsIgnoreCase(HttpHeaderValues.KEEP_ALIVE))
                || headers.findValue(HeaderName.TRANSFER_ENCODING) != null
                || headers.findValue(HeaderName.EXPECT) != null) {
            return UNUSUAL;
        }
        int length = 0;
        for (int index = 0; index < digits.length(); index++) {
            if (!isDigit(digits.byteAt(index))) {
                return UNUSUAL;
            }
            length = length * 10 + digits.byteAt(index) - '0';
        }
        return length;
    }

    private static boolean isDigit(byte character) {
        return character >= '0' && character <= '9';
    }
}
