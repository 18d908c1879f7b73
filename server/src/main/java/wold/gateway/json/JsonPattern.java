package wold.gateway.json;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.IntArrayList;
import wold.codec.ByteWriter;
import wold.item.ItemWriter;
import wold.item.ScalarList;
import wold.item.ValueType;

/**
 * A JSON text whose attribute values of the types S, N and B are variables. A text that matches has the same structure,
 * names and other strings, so it needs no parsing.
 */
public final class JsonPattern {
    /** The text around the variables. */
    final byte[] literals;

    /** Where each variable starts in {@link #literals}. */
    final int[] variableOffsets;

    final ValueType[] variableTypes;

    private JsonPattern(byte[] literals, int[] variableOffsets, ValueType[] variableTypes) {
        this.literals = literals;
        this.variableOffsets = variableOffsets;
        this.variableTypes = variableTypes;
    }

    public int getLiteralBytes() {
        return literals.length;
    }

    /** Builds the pattern of a text while a {@link JsonReader} reads it with a distinct marker for each variable. */
    public static final class Recorder {
        private final byte[] text;
        private final ByteWriter literals;
        private final IntArrayList variableOffsets = new IntArrayList();
        private final List<ValueType> variableTypes = new ArrayList<>();
        private final ScalarList markers = new ScalarList();
        private final JsonReader reader;
        private int literalStart;

        Recorder(byte[] text) {
            this.text = text;
            literals = new ByteWriter(text.length);
            reader = new JsonReader(text, this);
        }

        /** Returns the reader, positioned before the text. */
        public JsonReader getReader() {
            return reader;
        }

        /** Returns the values that the reader gave in place of the variables. */
        public ScalarList getMarkers() {
            return markers;
        }

        /** Records the JSON string from {@code start} to {@code end}, and writes its marker to {@code target}. */
        void addVariable(ValueType type, int start, int end, ItemWriter target) {
            literals.writeRaw(text, literalStart, start - literalStart);
            literalStart = end;
            variableOffsets.addInt(literals.getLength());
            variableTypes.add(type);
            int index = markers.getCount();
            byte[] digits = Integer.toString(index).getBytes(StandardCharsets.US_ASCII);
            switch (type) {
                case N -> markers.beginValue().writeNumber(index);
                case B -> markers.beginValue().writeBinary(digits, 0, digits.length);
                default -> markers.beginValue().writeAsciiString(digits, 0, digits.length);
            }
            target.writeValue(markers.getValue(index));
        }

        /** Call it once, after the reader has read the whole text. */
        public JsonPattern createPattern() {
            literals.writeRaw(text, literalStart, text.length - literalStart);
            return new JsonPattern(
                    literals.toByteArray(), variableOffsets.toIntArray(), variableTypes.toArray(ValueType[]::new));
        }
    }
}
