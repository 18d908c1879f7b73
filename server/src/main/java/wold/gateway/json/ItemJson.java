package wold.gateway.json;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Base64;
import java.util.stream.IntStream;
import tools.jackson.core.io.JsonStringEncoder;
import wold.item.Value;
import wold.item.ValueType;
import wold.runtime.AsciiScans;

/** Converts encoded values to DynamoDB's JSON form. Their names and strings are UTF-8 already, and are not decoded. */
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

    private ItemJson() {}

    /** Writes a map as an object. With {@code isTagged}, each member's value is an object that names its type. */
    static void writeMap(DocumentBuffer output, Value map, boolean isTagged) {
        output.write('{');
        for (Value name = map.getFirstChild(); name != null; ) {
            Value value = name.getMemberValue();
            writeString(output, name);
            output.write(':');
            writeValue(output, value, isTagged);
            name = map.getNextChild(value);
            if (name != null) {
                output.write(',');
            }
        }
        output.write('}');
    }

    private static void writeArray(DocumentBuffer output, Value container, boolean isTagged) {
        output.write('[');
        for (Value element = container.getFirstChild(); element != null; ) {
            writeValue(output, element, isTagged);
            element = container.getNextChild(element);
            if (element != null) {
                output.write(',');
            }
        }
        output.write(']');
    }

    private static void writeValue(DocumentBuffer output, Value value, boolean isTagged) {
        if (isTagged) {
            output.write(TYPE_PREFIXES[value.getType().ordinal()]);
        }
        switch (value.getType()) {
            case S -> writeString(output, value);
            case N -> writeQuoted(output, encodeAscii(value.getNumberText()));
            case B -> writeQuoted(output, encodeBase64(value));
            case BOOL -> output.write(value.getBoolean() ? TRUE : FALSE);
            case NULL -> output.write(TRUE);
            case SS, NS, BS -> writeArray(output, value, false);
            case L -> writeArray(output, value, true);
            case M -> writeMap(output, value, true);
        }
        if (isTagged) {
            output.write('}');
        }
    }

    private static void writeString(DocumentBuffer output, Value string) {
        byte[] source = string.getArray();
        int runStart = string.getPayloadOffset();
        int end = string.getEnd();
        output.write('"');
        for (int offset = AsciiScans.findSpecialByte(source, runStart, end); offset < end; offset++) {
            if (source[offset] >= 0 && QUOTED_CHARACTERS[source[offset]].length > 1) {
                output.write(source, runStart, offset - runStart);
                output.write(QUOTED_CHARACTERS[source[offset]]);
                runStart = offset + 1;
            }
        }
        output.write(source, runStart, end - runStart);
        output.write('"');
    }

    private static void writeQuoted(DocumentBuffer output, byte[] text) {
        output.write('"');
        output.write(text);
        output.write('"');
    }

    private static byte[] encodeBase64(Value binary) {
        return Base64.getEncoder()
                .encode(ByteBuffer.wrap(binary.getArray(), binary.getPayloadOffset(), binary.getPayloadLength()))
                .array();
    }

    private static byte[] encodeAscii(String text) {
        return text.getBytes(StandardCharsets.US_ASCII);
    }
}
