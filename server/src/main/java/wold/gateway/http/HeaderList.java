package wold.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http2.Http2Headers.PseudoHeaderName;
import io.netty.util.AsciiString;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The headers of one request in any HTTP version, with the method and path under their HTTP/2 names. A loop reuses its
 * instances, and a name or value may be a view of one's text: it is valid only until the list is released.
 */
final class HeaderList {
    static final AsciiString METHOD = PseudoHeaderName.METHOD.value();
    static final AsciiString PATH = PseudoHeaderName.PATH.value();
    static final AsciiString AUTHORITY = PseudoHeaderName.AUTHORITY.value();
    private static final int INITIAL_CAPACITY = 16;

    private int[] nameHashes = new int[INITIAL_CAPACITY];
    private AsciiString[] namesAndValues = new AsciiString[2 * INITIAL_CAPACITY];
    private byte[] text = {};
    private int count;

    void clear() {
        count = 0;
    }

    /** Copies the first {@code length} readable bytes of {@code source} to the start of the text, and returns it. */
    byte[] loadText(ByteBuf source, int length) {
        if (text.length < length) {
            text = new byte[length];
        }
        source.getBytes(source.readerIndex(), text, 0, length);
        return text;
    }

    void addHeader(AsciiString lowercaseName, AsciiString value) {
        addHeader(lowercaseName, lowercaseName.hashCode(), value);
    }

    /** The caller's {@code nameHash} saves a cache miss on a name that nobody looks up. */
    void addHeader(AsciiString lowercaseName, int nameHash, AsciiString value) {
        if (count == nameHashes.length) {
            nameHashes = Arrays.copyOf(nameHashes, 2 * count);
            namesAndValues = Arrays.copyOf(namesAndValues, 4 * count);
        }
        nameHashes[count] = nameHash;
        namesAndValues[2 * count] = lowercaseName;
        namesAndValues[2 * count + 1] = value;
        count++;
    }

    /** Returns the header's value, or its values joined by commas. */
    @Nullable
    AsciiString findValue(AsciiString lowercaseName) {
        int hash = lowercaseName.hashCode();
        AsciiString result = null;
        for (int index = 0; index < count; index++) {
            if (nameHashes[index] == hash && namesAndValues[2 * index].equals(lowercaseName)) {
                AsciiString value = namesAndValues[2 * index + 1];
                result = result == null ? value : result.concat(",").concat(value);
            }
        }
        return result;
    }
}
