package wold.gateway.http;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2HeadersDecoder;
import io.netty.util.AsciiString;
import java.util.Arrays;

/**
 * Decodes HPACK's Huffman-coded strings. The codes of letters, digits and the usual punctuation have at most eight bits, and
 * take one table lookup. Netty decodes a string with a longer code or invalid padding.
 */
final class HuffmanDecoder {
    private static final int MIN_CODE_BITS = 5;

    /** Starts a header that is not indexed and is named {@code user-agent}. */
    private static final byte[] LITERAL_PREFIX = {0x0F, 0x2B};

    /** By the next eight bits, a symbol and in the low byte the length of its code, or 0 for a longer code. */
    private static final char[] SHORT_CODES = new HuffmanDecoder().readShortCodes();

    private final Http2HeadersDecoder nettyDecoder = new DefaultHttp2HeadersDecoder(false, Integer.MAX_VALUE);

    /** The string's length prefix starts at {@code start}, and its codes at {@code codeOffset}. */
    AsciiString decodeString(byte[] block, int start, int codeOffset, int end) throws Http2Exception {
        byte[] text = new byte[(end - codeOffset) * Byte.SIZE / MIN_CODE_BITS];
        int length = 0;
        int position = codeOffset;
        // The unread bits are the highest ones.
        long bits = 0;
        int bitCount = 0;
        while (true) {
            if (bitCount < Byte.SIZE) {
                for (; position < end && bitCount <= Long.SIZE - Byte.SIZE; bitCount += Byte.SIZE) {
                    bits |= (block[position++] & 0xFFL) << (Long.SIZE - Byte.SIZE - bitCount);
                }
            }
            int entry = SHORT_CODES[(int) (bits >>> (Long.SIZE - Byte.SIZE))];
            int codeBits = entry & 0xFF;
            if (codeBits == 0 || codeBits > bitCount) {
                break;
            }
            text[length++] = (byte) (entry >>> Byte.SIZE);
            bits <<= codeBits;
            bitCount -= codeBits;
        }
        boolean isPadding = bitCount < Byte.SIZE && Long.bitCount(bits) == bitCount;
        return isPadding ? new AsciiString(text, 0, length, false) : decodeWithNetty(block, start, end);
    }

    private AsciiString decodeWithNetty(byte[] block, int start, int end) throws Http2Exception {
        byte[] literal = Arrays.copyOf(LITERAL_PREFIX, LITERAL_PREFIX.length + end - start);
        System.arraycopy(block, start, literal, LITERAL_PREFIX.length, end - start);
        return AsciiString.of(
                nettyDecoder.decodeHeaders(1, Unpooled.wrappedBuffer(literal)).get(HttpHeaderNames.USER_AGENT));
    }

    /** Netty's copy of the codes is accessible only through its decoder, which takes a byte only if ones follow its code. */
    private char[] readShortCodes() {
        char[] table = new char[1 << Byte.SIZE];
        int first = 0;
        for (int last = 0; last < table.length; last++) {
            AsciiString symbol;
            try {
                symbol = decodeWithNetty(new byte[] {(byte) 0x81, (byte) last}, 0, 2);
            } catch (Http2Exception _) {
                continue;
            }
            int codeBits = Byte.SIZE - Integer.bitCount(last - first);
            Arrays.fill(table, first, last + 1, (char) (symbol.charAt(0) << Byte.SIZE | codeBits));
            first = last + 1;
        }
        return table;
    }
}
