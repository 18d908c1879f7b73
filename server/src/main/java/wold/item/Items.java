package wold.item;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import wold.runtime.Invariants;

/** The limits of an encoded item, and its conversion to and from Java objects for code off the data path. */
public final class Items {
    public static final int MAX_ITEM_BYTES = 400 * 1024;

    public static final String ITEM_TOO_LARGE = "Item size has exceeded the maximum allowed size";

    /** A top-level attribute is on level 1. */
    public static final int MAX_NESTING_LEVELS = 32;

    /** Bounds both the ratio of an item's size to its encoded length and the inverse. */
    public static final int MAX_SIZE_RATIO = 4;

    private static final int DOCUMENT_OVERHEAD_BYTES = 3;
    private static final int WRITE_UNIT_BYTES = 1024;

    private Items() {}

    public static boolean isEmpty(byte[] item) {
        return item.length == 1;
    }

    /** Returns the size that DynamoDB's limits refer to: the bytes of all attribute names and values. */
    public static int getSize(byte[] item) {
        return getValueSize(item, 0)
                - DOCUMENT_OVERHEAD_BYTES
                - Value.wrap(item).countElements();
    }

    /** Returns DynamoDB's write capacity units for {@code item}. A missing item takes one. */
    public static int getWriteUnits(byte @Nullable [] item) {
        return item == null || item.length <= WRITE_UNIT_BYTES / MAX_SIZE_RATIO
                ? 1
                : Math.ceilDiv(getSize(item), WRITE_UNIT_BYTES);
    }

    public static boolean exceedsSizeLimit(byte[] item) {
        return item.length > MAX_ITEM_BYTES / MAX_SIZE_RATIO && getSize(item) > MAX_ITEM_BYTES;
    }

    /** Returns the part of {@link #getSize} for the value at {@code offset}. */
    public static int getValueSize(byte[] array, int offset) {
        ValueType type = Encoding.getType(array, offset);
        int position = Encoding.getPayloadOffset(array, offset);
        int end = Encoding.getEnd(array, offset);
        if (!type.isDocument() && !type.isSet()) {
            return type == ValueType.NULL ? 1 : end - position;
        }
        int size = 0;
        int childCount = 0;
        for (; position < end; position = Encoding.getEnd(array, position)) {
            size += getValueSize(array, position);
            childCount++;
        }
        return type.isSet()
                ? size
                : size + DOCUMENT_OVERHEAD_BYTES + (type == ValueType.M ? childCount / 2 : childCount);
    }

    /** Throws if {@code value}, stored on {@code level}, would exceed {@link #MAX_NESTING_LEVELS}. */
    public static void checkNesting(Value value, int level) {
        if (level > MAX_NESTING_LEVELS) {
            throw createNestingError();
        }
        if (value.getType().isDocument()) {
            for (Value child = value.getFirstChild(); child != null; child = value.getNextChild(child)) {
                checkNesting(child, level + 1);
            }
        }
    }

    static ValidationException createNestingError() {
        return new ValidationException("Nesting Levels have exceeded supported limits: "
                + "Attributes in the item have nested levels beyond supported limit");
    }

    /** Encodes null, String, Number, byte[], Boolean, Value, List, Set and Map values. */
    public static byte[] encode(Map<String, ?> attributes) {
        ItemWriter writer = new ItemWriter(128);
        writeObject(writer, attributes);
        return writer.toByteArray();
    }

    private static void writeObject(ItemWriter writer, @Nullable Object object) {
        switch (object) {
            case null -> writer.writeNull();
            case String text -> writer.writeString(text);
            case Number number -> writer.writeNumber(number.toString());
            case byte[] bytes -> writer.writeBinary(bytes, 0, bytes.length);
            case Boolean flag -> writer.writeBoolean(flag);
            case Value value -> writer.writeValue(value);
            case Collection<?> elements -> {
                writer.beginContainer(elements instanceof Set<?> set ? getSetType(set) : ValueType.L);
                elements.forEach(element -> writeObject(writer, element));
                writer.endContainer();
            }
            case Map<?, ?> members -> {
                writer.beginContainer(ValueType.M);
                members.forEach((name, value) -> writeObject(writer.writeName(String.valueOf(name)), value));
                writer.endContainer();
            }
            default -> throw Invariants.createViolation("cannot encode class=%s", object.getClass());
        }
    }

    private static ValueType getSetType(Set<?> set) {
        if (set.stream().allMatch(String.class::isInstance)) {
            return ValueType.SS;
        }
        if (set.stream().allMatch(Number.class::isInstance)) {
            return ValueType.NS;
        }
        if (set.stream().allMatch(byte[].class::isInstance)) {
            return ValueType.BS;
        }
        throw Invariants.createViolation("expected only strings, only numbers or only binaries in set=%s", set);
    }

    /** The inverse of {@link #encode}. Numbers become {@link BigDecimal}. */
    public static Map<String, @Nullable Object> decode(byte[] item) {
        return decodeMap(Value.wrap(item));
    }

    private static Map<String, @Nullable Object> decodeMap(Value map) {
        Map<String, @Nullable Object> members = new LinkedHashMap<>();
        for (Value name = map.getFirstChild(); name != null; name = map.getNextChild(name.getMemberValue())) {
            members.put(name.getString(), decodeValue(name.getMemberValue()));
        }
        return members;
    }

    static @Nullable Object decodeValue(Value value) {
        return switch (value.getType()) {
            case S -> value.getString();
            case N -> value.getDecimal();
            case B -> value.getBinary();
            case BOOL -> value.getBoolean();
            case NULL -> null;
            case SS, NS, BS -> new LinkedHashSet<@Nullable Object>(decodeElements(value));
            case L -> decodeElements(value);
            case M -> decodeMap(value);
        };
    }

    private static List<@Nullable Object> decodeElements(Value container) {
        List<@Nullable Object> elements = new ArrayList<>();
        for (Value child = container.getFirstChild(); child != null; child = container.getNextChild(child)) {
            elements.add(decodeValue(child));
        }
        return elements;
    }

    /** Returns an attribute that must exist. */
    public static Value getAttribute(byte[] item, String name) {
        Value value = Value.wrap(item).findMember(name);
        if (value == null) {
            throw Invariants.createViolation(
                    "expected attribute=%s, got attributes=%s",
                    name, decode(item).keySet());
        }
        return value;
    }

    public static String getString(byte[] item, String name) {
        return getAttribute(item, name).getString();
    }

    public static long getLong(byte[] item, String name) {
        return getAttribute(item, name).getLong();
    }

    public static byte[] getBinary(byte[] item, String name) {
        return getAttribute(item, name).getBinary();
    }
}
