package wold.gateway.json;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.Base64Variants;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.exc.StreamReadException;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;
import wold.item.ItemWriter;
import wold.item.Items;
import wold.item.ValidationException;
import wold.item.ValueType;

/**
 * A cursor over one request body at a time, which encodes attribute values as it meets them. Malformed JSON and
 * members of the wrong JSON type throw {@code JacksonException}; invalid values throw {@link ValidationException}.
 */
public final class JsonReader {
    /** An attribute's level takes two JSON levels, and the request's own structure a few. */
    private static final int MAX_JSON_DEPTH = 2 * Items.MAX_NESTING_LEVELS + 16;

    /** Jackson keeps thousands of member names for later requests, whatever their length. */
    private static final int LONG_NAME_CHARS = 256;

    private final ItemWriter writer = new ItemWriter();
    private JsonFactory factory = createFactory();
    private JsonParser parser = createParser(new byte[0], 0);
    private boolean sawLongName;
    private String memberName = "";

    /** Starts a body, which must be a JSON object. The caller then reads its members. */
    public void open(byte[] body, int length) {
        parser = createParser(body, length);
        memberName = "the request body";
        parser.nextToken();
        beginObject();
    }

    /** Checks that nothing follows the body's object. */
    public void requireEnd() {
        if (parser.nextToken() != null) {
            throw new StreamReadException(parser, "unexpected content after the request's JSON object");
        }
    }

    /** Returns the parser's buffers. Call it after each {@link #open}, on failure too. */
    public void close() {
        parser.close();
        if (sawLongName) {
            sawLongName = false;
            factory = createFactory();
        }
    }

    /** Checks that the current value is an object, whose members {@link #nextMember} then returns. */
    public void beginObject() {
        requireToken(JsonToken.START_OBJECT, "an object");
    }

    /** Moves to the value of the next member that is not null and returns its name, or null after the last one. */
    public @Nullable String nextMember() {
        for (String name; (name = nextName()) != null; ) {
            if (parser.nextToken() != JsonToken.VALUE_NULL) {
                return name;
            }
        }
        return null;
    }

    /** Checks the syntax of the current object and moves past it. */
    public void skipObject() {
        parser.skipChildren();
    }

    public void beginArray() {
        requireToken(JsonToken.START_ARRAY, "an array");
    }

    /** Moves to the next element, or returns false after the last one. */
    public boolean nextElement() {
        return parser.nextToken() != JsonToken.END_ARRAY;
    }

    public String readString() {
        requireToken(JsonToken.VALUE_STRING, "a string");
        return parser.getString();
    }

    /** Returns the one of {@code allowedValues} that the current string names. */
    public <E extends Enum<E>> E readEnum(E[] allowedValues) {
        String text = readString();
        for (E value : allowedValues) {
            if (value.name().equals(text)) {
                return value;
            }
        }
        throw new ValidationException("Value '" + text + "' of " + memberName + " is not supported; expected one of "
                + Arrays.toString(allowedValues));
    }

    public boolean readBoolean() {
        if (parser.currentToken() != JsonToken.VALUE_TRUE) {
            requireToken(JsonToken.VALUE_FALSE, "true or false");
            return false;
        }
        return true;
    }

    public int readInt(int minimum, int maximum) {
        requireToken(JsonToken.VALUE_NUMBER_INT, "an integer");
        long value = parser.getLongValue();
        if (value < minimum || value > maximum) {
            throw new ValidationException(
                    memberName + " must be from " + minimum + " to " + maximum + ", got " + value);
        }
        return (int) value;
    }

    /** Reads an object of attribute values, such as an item, as an encoded map. */
    public byte[] readAttributes() {
        writer.reset();
        copyMap();
        return writer.toByteArray();
    }

    /** Reads an object of strings as an encoded map. */
    public byte[] readStringMap() {
        beginObject();
        writer.reset().beginContainer(ValueType.M);
        for (String name; (name = nextName()) != null; ) {
            writer.writeName(name);
            parser.nextToken();
            copyScalar(ValueType.S);
        }
        return writer.endContainer().toByteArray();
    }

    /** Returns the error for the current member. A request is never executed without a part of it. */
    public ValidationException createUnsupportedError() {
        return new ValidationException("The parameter " + memberName + " is not supported here");
    }

    private @Nullable String nextName() {
        String name = parser.nextName();
        if (name != null) {
            memberName = name;
            sawLongName |= name.length() > LONG_NAME_CHARS;
        }
        return name;
    }

    private void copyMap() {
        beginObject();
        writer.beginContainer(ValueType.M);
        for (String name; (name = nextName()) != null; ) {
            writer.writeName(name);
            parser.nextToken();
            copyAttributeValue();
        }
        writer.endContainer();
    }

    private void copyAttributeValue() {
        beginObject();
        String tag = nextMember();
        if (tag == null) {
            throw new ValidationException(
                    "Supplied AttributeValue is empty, must contain exactly one of the supported datatypes");
        }
        switch (tag) {
            case "S" -> copyScalar(ValueType.S);
            case "N" -> copyScalar(ValueType.N);
            case "B" -> copyScalar(ValueType.B);
            case "BOOL" -> writer.writeBoolean(readBoolean());
            case "NULL" -> copyNull();
            case "SS" -> copySet(ValueType.SS, ValueType.S);
            case "NS" -> copySet(ValueType.NS, ValueType.N);
            case "BS" -> copySet(ValueType.BS, ValueType.B);
            case "L" -> copyList();
            case "M" -> copyMap();
            default -> throw new ValidationException("Supplied AttributeValue has the unknown datatype " + tag);
        }
        if (nextMember() != null) {
            throw new ValidationException(
                    "Supplied AttributeValue has more than one datatypes set, must contain exactly one of the supported datatypes");
        }
    }

    private void copyScalar(ValueType type) {
        requireToken(JsonToken.VALUE_STRING, "a string");
        if (type == ValueType.S) {
            writer.writeString(parser.getStringCharacters(), parser.getStringOffset(), parser.getStringLength());
        } else if (type == ValueType.N) {
            writer.writeNumber(parser.getStringCharacters(), parser.getStringOffset(), parser.getStringLength());
        } else {
            byte[] bytes = parser.getBinaryValue(Base64Variants.MIME_NO_LINEFEEDS);
            writer.writeBinary(bytes, 0, bytes.length);
        }
    }

    private void copyNull() {
        if (!readBoolean()) {
            throw ValidationException.createForParameter("Null attribute value types must have the value of true");
        }
        writer.writeNull();
    }

    private void copySet(ValueType type, ValueType elementType) {
        beginArray();
        writer.beginContainer(type);
        while (nextElement()) {
            copyScalar(elementType);
        }
        writer.endContainer();
    }

    private void copyList() {
        beginArray();
        writer.beginContainer(ValueType.L);
        while (nextElement()) {
            copyAttributeValue();
        }
        writer.endContainer();
    }

    private void requireToken(JsonToken expected, String description) {
        if (parser.currentToken() != expected) {
            throw new StreamReadException(parser, "expected " + description + " for " + memberName);
        }
    }

    private JsonParser createParser(byte[] body, int length) {
        return factory.createParser(ObjectReadContext.empty(), body, 0, length);
    }

    private static JsonFactory createFactory() {
        return JsonFactory.builder()
                .disable(TokenStreamFactory.Feature.CHARSET_DETECTION)
                .recyclerPool(JsonRecyclerPools.threadLocalPool())
                .streamReadConstraints(StreamReadConstraints.builder()
                        .maxNestingDepth(MAX_JSON_DEPTH)
                        .maxNameLength(Items.MAX_ITEM_BYTES)
                        .build())
                .build();
    }
}
