package wold.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.util.AsciiString;
import wold.codec.ByteReader;
import wold.codec.DecodingException;
import wold.gateway.http.HpackTable.Field;
import wold.gateway.http.HpackTable.NameKind;

/**
 * Decodes one connection's header blocks (RFC 7541) into {@link HeaderList}s, without copying the values that are not
 * indexed. journal/libraries.md compares this with Netty's decoder.
 */
final class HpackDecoder {
    private static final int INDEXED = 0x80;
    private static final int ADDS_TO_TABLE = 0x40;
    private static final int TABLE_SIZE_UPDATE = 0x20;
    private static final int HUFFMAN_CODED = 0x80;
    private static final int MAX_INTEGER = 1 << 24;

    private final HpackTable table = new HpackTable();
    private final ByteReader block = new ByteReader(Exchange.NO_BYTES);
    private final HuffmanDecoder huffmanDecoder = new HuffmanDecoder();

    /** Consumes {@code input}. After a stream error the table is current, so the connection remains usable. */
    void decodeBlock(int streamId, ByteBuf input, HeaderList headers) throws Http2Exception {
        int length = input.readableBytes();
        block.wrap(headers.loadText(input, length), 0, length);
        input.skipBytes(length);
        int listBytes = 0;
        boolean hasRegularHeader = false;
        AsciiString invalidName = null;
        try {
            while (block.hasRemaining()) {
                int firstByte = block.readByte();
                if (firstByte >= TABLE_SIZE_UPDATE && firstByte < ADDS_TO_TABLE && listBytes == 0) {
                    table.setCapacity(readInteger(firstByte, TABLE_SIZE_UPDATE - 1));
                    continue;
                }
                Field field = firstByte >= INDEXED
                        ? table.getField(readInteger(firstByte, INDEXED - 1))
                        : readLiteral(firstByte);
                if (field.kind() == NameKind.REGULAR) {
                    hasRegularHeader = true;
                } else if (hasRegularHeader || field.kind() == NameKind.INVALID) {
                    invalidName = field.name().text();
                }
                listBytes += field.sizeBytes();
                if (listBytes <= HttpSettings.MAX_HEADER_BYTES) {
                    headers.addHeader(field.name(), field.value(), field.getTextBytes());
                }
            }
        } catch (DecodingException e) {
            throw Http2Exception.connectionError(Http2Error.COMPRESSION_ERROR, e, "the header block is truncated");
        }
        if (listBytes > HttpSettings.MAX_HEADER_BYTES) {
            Http2CodecUtil.headerListSizeExceeded(streamId, HttpSettings.MAX_HEADER_BYTES, true);
        }
        if (invalidName != null) {
            throw Http2Exception.streamError(
                    streamId, Http2Error.PROTOCOL_ERROR, "the header name '%s' is not allowed here", invalidName);
        }
    }

    private Field readLiteral(int firstByte) throws Http2Exception {
        boolean addsToTable = firstByte >= ADDS_TO_TABLE;
        if (!addsToTable && firstByte >= TABLE_SIZE_UPDATE) {
            throw Http2Exception.connectionError(Http2Error.COMPRESSION_ERROR, "a table size follows a header");
        }
        int nameIndex = readInteger(firstByte, addsToTable ? ADDS_TO_TABLE - 1 : 0x0F);
        Field field = nameIndex == 0
                ? Field.create(readString(addsToTable), readString(addsToTable))
                : table.getField(nameIndex).replaceValue(readString(addsToTable));
        if (addsToTable) {
            table.addField(field);
        }
        return field;
    }

    private AsciiString readString(boolean isCopied) throws Http2Exception {
        int start = block.getPosition();
        int firstByte = block.readByte();
        int length = readInteger(firstByte, HUFFMAN_CODED - 1);
        int offset = block.skip(length);
        return firstByte >= HUFFMAN_CODED
                ? huffmanDecoder.decodeString(block.getArray(), start, offset, offset + length)
                : new AsciiString(block.getArray(), offset, length, isCopied);
    }

    private int readInteger(int firstByte, int prefixMask) throws Http2Exception {
        int prefix = firstByte & prefixMask;
        if (prefix < prefixMask) {
            return prefix;
        }
        int excess = block.readVarint();
        if (excess > MAX_INTEGER) {
            throw Http2Exception.connectionError(Http2Error.COMPRESSION_ERROR, "integer=%d is too large", excess);
        }
        return prefix + excess;
    }
}
