package wold.gateway.json;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Base64;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.io.JsonStringEncoder;
import wold.codec.AsciiScans;
import wold.codec.ByteWriter;
import wold.item.Value;
import wold.item.ValueType;

/**
 * Converts one encoded container to DynamoDB's JSON form, in resumable steps. Its names and strings are UTF-8 already, and
 * are not decoded.
 */
final class ItemJson {
    /** By the ordinal of a value's type. */
    private static final byte[][] TYPE_PREFIXES = Arrays.stream(ValueType.values())
            .map(type -> encodeAscii("{\"" + type.name() + "\":"))
            .toArray(byte[][]::new);

    /** The form of each ASCII character inside a JSON string. */
    private static final byte[][] QUOTED_CHARACTERS = IntStream.rangeClosed(0, Byte.MAX_VALUE)
            .mapToObj(character -> JsonStringEncoder.getInstance().quoteAsUTF8(Character.toString(character)))
            .toArray(byte[][]::new);

    private static final byte[] TRUE = encodeAscii("true");
    private static final byte[] FALSE = encodeAscii("false");

    /** The payload bytes of a string or binary in one step. A multiple of three needs no Base64 padding. */
    private static final int SLICE_BYTES = 3 << 10;

    private final byte[] source;
    private final boolean hasTags;
    private int position;

    /** The innermost value whose payload is incomplete. */
    private @Nullable OpenValue current;

    private static final class OpenValue {
        final @Nullable OpenValue parent;
        final ValueType type;
        final int end;
        final boolean isTagged;
        int childCount;

        OpenValue(@Nullable OpenValue parent, Value value, boolean isTagged) {
            this.parent = parent;
            type = value.getType();
            end = value.getEnd();
            this.isTagged = isTagged;
        }
    }

    /** With {@code hasTags}, each value in {@code container} is an object that names its type. */
    ItemJson(byte[] container, boolean hasTags) {
        source = container;
        this.hasTags = hasTags;
    }

    /** Appends until {@code output} has {@code targetLength} bytes or up to a step more. Returns whether the JSON is complete. */
    boolean writeUntil(ByteWriter output, int targetLength) {
        while (output.getLength() < targetLength) {
            if (current == null) {
                beginValue(output, false);
            } else if (position == current.end) {
                endValue(output, current);
            } else if (current.type.isDocument() || current.type.isSet()) {
                beginChild(output, current);
            } else {
                writeSlice(output, current);
            }
            if (current == null) {
                return true;
            }
        }
        return false;
    }

    private void beginChild(ByteWriter output, OpenValue container) {
        int index = container.childCount++;
        boolean isMemberValue = container.type == ValueType.M && index % 2 == 1;
        if (index > 0) {
            output.writeByte(isMemberValue ? ':' : ',');
        }
        beginValue(output, hasTags && (isMemberValue || container.type == ValueType.L));
    }

    private void beginValue(ByteWriter output, boolean isTagged) {
        Value value = Value.wrap(source, position);
        if (isTagged) {
            writeText(output, TYPE_PREFIXES[value.getType().ordinal()]);
        }
        current = new OpenValue(current, value, isTagged);
        switch (value.getType()) {
            case S, B -> output.writeByte('"');
            case N -> output.writeByte('"').writeAscii(value.getNumberText());
            case BOOL -> writeText(output, value.getBoolean() ? TRUE : FALSE);
            case NULL -> writeText(output, TRUE);
            case SS, NS, BS, L -> output.writeByte('[');
            case M -> output.writeByte('{');
        }
        position = switch (value.getType()) {
            case N, BOOL, NULL -> value.getEnd();
            case S, B, SS, NS, BS, L, M -> value.getPayloadOffset();
        };
    }

    private void endValue(ByteWriter output, OpenValue value) {
        switch (value.type) {
            case S, B, N -> output.writeByte('"');
            case BOOL, NULL -> {}
            case SS, NS, BS, L -> output.writeByte(']');
            case M -> output.writeByte('}');
        }
        if (value.isTagged) {
            output.writeByte('}');
        }
        current = value.parent;
    }

    private void writeSlice(ByteWriter output, OpenValue value) {
        int start = position;
        position = Math.min(value.end, start + SLICE_BYTES);
        if (value.type == ValueType.S) {
            writeCharacters(output, start, position);
        } else {
            writeText(
                    output,
                    Base64.getEncoder()
                            .encode(ByteBuffer.wrap(source, start, position - start))
                            .array());
        }
    }

    private void writeCharacters(ByteWriter output, int start, int end) {
        int runStart = start;
        for (int offset = AsciiScans.findSpecialByte(source, start, end); offset < end; offset++) {
            if (source[offset] >= 0 && QUOTED_CHARACTERS[source[offset]].length > 1) {
                if (offset > runStart) {
                    output.writeRaw(source, runStart, offset - runStart);
                }
                writeText(output, QUOTED_CHARACTERS[source[offset]]);
                runStart = offset + 1;
            }
        }
        output.writeRaw(source, runStart, end - runStart);
    }

    private static void writeText(ByteWriter output, byte[] text) {
        output.writeRaw(text, 0, text.length);
    }

    private static byte[] encodeAscii(String text) {
        return text.getBytes(StandardCharsets.US_ASCII);
    }
}
