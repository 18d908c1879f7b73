package wold.gateway.http;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpHeaderValidationUtil;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers.PseudoHeaderName;
import io.netty.util.AsciiString;
import java.util.Map;
import java.util.stream.IntStream;
import wold.gateway.header.HeaderName;

/** The static and dynamic header tables of one connection's requests (RFC 7541, section 2.3). */
final class HpackTable {
    private static final int ENTRY_OVERHEAD_BYTES = 32;
    private static final int MAX_CAPACITY_BYTES = Http2CodecUtil.DEFAULT_HEADER_TABLE_SIZE;
    private static final int MAX_ENTRY_COUNT = MAX_CAPACITY_BYTES / ENTRY_OVERHEAD_BYTES;
    private static final NameKind[] KIND_BY_SLOT = HeaderName.listSlottedNames().stream()
            .map(name -> classifyName(name.text()))
            .toArray(NameKind[]::new);
    private static final Field[] STATIC_FIELDS =
            IntStream.rangeClosed(1, 61).mapToObj(HpackTable::readStaticField).toArray(Field[]::new);

    private final Field[] ring = new Field[MAX_ENTRY_COUNT];
    private int newestSlot;
    private int entryCount;
    private int usedBytes;
    private int capacityBytes = MAX_CAPACITY_BYTES;

    /** What a name may be used for in a request. */
    enum NameKind {
        PSEUDO,
        REGULAR,
        INVALID
    }

    /** A header, with what is known about it, so that an indexed header is validated once. */
    record Field(HeaderName name, NameKind kind, AsciiString value, int sizeBytes) {
        static Field create(AsciiString nameText, AsciiString value) {
            HeaderName name = HeaderName.resolveName(nameText);
            return new Field(
                    name,
                    name.hasSlot() ? KIND_BY_SLOT[name.slot()] : classifyName(nameText),
                    value,
                    nameText.length() + value.length() + ENTRY_OVERHEAD_BYTES);
        }

        int getTextBytes() {
            return sizeBytes - ENTRY_OVERHEAD_BYTES;
        }

        Field replaceValue(AsciiString newValue) {
            return new Field(name, kind, newValue, sizeBytes - value.length() + newValue.length());
        }
    }

    private static NameKind classifyName(AsciiString name) {
        PseudoHeaderName pseudoName = PseudoHeaderName.getPseudoHeader(name);
        if (pseudoName != null) {
            return pseudoName.isRequestOnly() ? NameKind.PSEUDO : NameKind.INVALID;
        }
        boolean isValid = !name.isEmpty()
                && HttpHeaderValidationUtil.validateToken(name) < 0
                && name.equals(name.toLowerCase())
                && !HttpHeaderValidationUtil.isConnectionHeader(name, true);
        return isValid ? NameKind.REGULAR : NameKind.INVALID;
    }

    /** Netty's copy of the static table is accessible only through its decoder. */
    private static Field readStaticField(int index) {
        try {
            Map.Entry<CharSequence, CharSequence> entry = new DefaultHttp2HeadersDecoder(false)
                    .decodeHeaders(1, Unpooled.wrappedBuffer(new byte[] {(byte) (0x80 | index)}))
                    .iterator()
                    .next();
            return Field.create(AsciiString.of(entry.getKey()), AsciiString.of(entry.getValue()));
        } catch (Http2Exception e) {
            throw new AssertionError("the static table has no index=" + index, e);
        }
    }

    Field getField(int index) throws Http2Exception {
        int age = index - STATIC_FIELDS.length - 1;
        if (index < 1 || age >= entryCount) {
            throw Http2Exception.connectionError(Http2Error.COMPRESSION_ERROR, "no header has index=%d", index);
        }
        return age < 0 ? STATIC_FIELDS[index - 1] : ring[getSlot(age)];
    }

    void addField(Field field) {
        evictUntil(capacityBytes - field.sizeBytes());
        if (field.sizeBytes() <= capacityBytes) {
            newestSlot = getSlot(-1);
            ring[newestSlot] = field;
            entryCount++;
            usedBytes += field.sizeBytes();
        }
    }

    void setCapacity(int newCapacityBytes) throws Http2Exception {
        if (newCapacityBytes > MAX_CAPACITY_BYTES) {
            throw Http2Exception.connectionError(
                    Http2Error.COMPRESSION_ERROR, "table size=%d exceeds %d", newCapacityBytes, MAX_CAPACITY_BYTES);
        }
        capacityBytes = newCapacityBytes;
        evictUntil(capacityBytes);
    }

    private void evictUntil(int maxUsedBytes) {
        while (entryCount > 0 && usedBytes > maxUsedBytes) {
            int slot = getSlot(--entryCount);
            usedBytes -= ring[slot].sizeBytes();
            ring[slot] = STATIC_FIELDS[0];
        }
    }

    private int getSlot(int age) {
        return (newestSlot - age) & (MAX_ENTRY_COUNT - 1);
    }
}
