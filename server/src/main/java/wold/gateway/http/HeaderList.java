package wold.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.util.AsciiString;
import java.util.Arrays;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import wold.gateway.header.HeaderName;

/**
 * The headers of one request in any HTTP version, with the method and path under their HTTP/2 names. A loop reuses its
 * instances, and a name or value may be a view of one's text: it is valid only until the list is released.
 */
final class HeaderList {
    private static final int INITIAL_CAPACITY = HeaderName.SLOT_COUNT + 8;
    /** The heap size of the objects of one header, without its characters. */
    static final int HEADER_OVERHEAD_BYTES = 96;

    /**
     * The first values by slot, and then the names and values of the other headers in turn. Each request gets a new array,
     * because G1 executes a memory fence for each store into an old one.
     */
    private @Nullable AsciiString[] entries = new AsciiString[INITIAL_CAPACITY];

    private int entryCount = HeaderName.SLOT_COUNT;
    private byte[] text = {};
    private int headerBytes;
    private boolean hasRepeatedSlot;

    /** Returns an upper bound of the heap size of the list. */
    int getRetainedBytes() {
        return text.length + headerBytes;
    }

    void clear() {
        headerBytes = 0;
        hasRepeatedSlot = false;
        entries = new AsciiString[INITIAL_CAPACITY];
        entryCount = HeaderName.SLOT_COUNT;
    }

    /** Copies the first {@code length} readable bytes of {@code source} to the start of the text, and returns it. */
    byte[] loadText(ByteBuf source, int length) {
        if (text.length < length) {
            text = new byte[length];
        }
        source.getBytes(source.readerIndex(), text, 0, length);
        return text;
    }

    void addHeader(HeaderName name, AsciiString value) {
        addHeader(name, value, name.text().length() + value.length());
    }

    /** {@code textBytes} is the length of the name and the value, neither of which is read. */
    void addHeader(HeaderName name, AsciiString value, int textBytes) {
        headerBytes += HEADER_OVERHEAD_BYTES + textBytes;
        if (name.hasSlot() && entries[name.slot()] == null) {
            entries[name.slot()] = value;
            return;
        }
        hasRepeatedSlot |= name.hasSlot();
        if (entryCount + 2 > entries.length) {
            entries = Arrays.copyOf(entries, 2 * entryCount);
        }
        entries[entryCount++] = name.text();
        entries[entryCount++] = value;
    }

    /** Returns the header's value, or its values joined by commas. */
    @Nullable
    AsciiString findValue(HeaderName name) {
        AsciiString first = name.hasSlot() ? entries[name.slot()] : null;
        if (name.hasSlot() && !hasRepeatedSlot) {
            return first;
        }
        StringJoiner joined = null;
        for (int index = HeaderName.SLOT_COUNT; index < entryCount; index += 2) {
            if (!name.text().equals(entries[index])) {
                continue;
            }
            if (first == null) {
                first = entries[index + 1];
            } else {
                joined = (joined == null ? new StringJoiner(",").add(first) : joined).add(entries[index + 1]);
            }
        }
        return joined == null ? first : new AsciiString(joined.toString());
    }
}
