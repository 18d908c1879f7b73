package wold.item;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wold.runtime.Invariants;

/** A view of one encoded value in an array that is never modified. See {@link Encoding}. */
public final class Value {
    private final byte[] array;
    private final int offset;
    private final int payloadOffset;
    private final int end;

    private Value(byte[] array, int offset) {
        this.array = array;
        this.offset = offset;
        this.payloadOffset = Encoding.getPayloadOffset(array, offset);
        this.end = Encoding.getEnd(array, offset);
    }

    public static Value wrap(byte[] array) {
        return new Value(array, 0);
    }

    public static Value wrap(byte[] array, int offset) {
        return new Value(array, offset);
    }

    public static Value ofString(String text) {
        return wrap(new ItemWriter(0).writeString(text).toByteArray());
    }

    public static Value ofNumber(long number) {
        return wrap(new ItemWriter(0).writeNumber(number).toByteArray());
    }

    public ValueType getType() {
        return Encoding.getType(array, offset);
    }

    public byte[] getArray() {
        return array;
    }

    /** Returns the offset of the header. */
    public int getOffset() {
        return offset;
    }

    public int getPayloadOffset() {
        return payloadOffset;
    }

    public int getPayloadLength() {
        return end - payloadOffset;
    }

    /** Returns the length of the header and the payload. */
    public int getEncodedLength() {
        return end - offset;
    }

    /** Returns the offset after the payload. */
    public int getEnd() {
        return end;
    }

    /** Returns a copy of the header and the payload. */
    public byte[] toByteArray() {
        return Arrays.copyOfRange(array, offset, end);
    }

    public String getString() {
        requireType(ValueType.S);
        return new String(array, payloadOffset, getPayloadLength(), UTF_8);
    }

    public byte[] getBinary() {
        requireType(ValueType.B);
        return Arrays.copyOfRange(array, payloadOffset, end);
    }

    public boolean getBoolean() {
        requireType(ValueType.BOOL);
        return array[payloadOffset] != 0;
    }

    /** Returns a number in plain decimal notation, without redundant zeros. */
    public String getNumberText() {
        requireType(ValueType.N);
        return Decimals.formatNumber(this);
    }

    public BigDecimal getDecimal() {
        return new BigDecimal(getNumberText());
    }

    /** Returns a number, or throws {@link ArithmeticException} if it is not a {@code long}. */
    public long getLong() {
        return getDecimal().longValueExact();
    }

    /** Returns the first element of a list or set, or the first name of a map, whose names and values alternate. */
    public @Nullable Value getFirstChild() {
        return payloadOffset < end ? new Value(array, payloadOffset) : null;
    }

    public @Nullable Value getNextChild(Value child) {
        return child.end < end ? new Value(array, child.end) : null;
    }

    /** Returns the value that follows this member name. */
    public Value getMemberValue() {
        return new Value(array, end);
    }

    /** Returns the number of elements of a list or set, or of members of a map. */
    public int countElements() {
        int count = 0;
        for (int position = payloadOffset; position < end; position = Encoding.getEnd(array, position)) {
            count++;
        }
        return getType() == ValueType.M ? count / 2 : count;
    }

    public @Nullable Value findMember(String name) {
        return findMember(ofString(name));
    }

    /** Returns null if this is not a map or has no such member. */
    public @Nullable Value findMember(Value name) {
        if (getType() != ValueType.M) {
            return null;
        }
        for (int position = payloadOffset; position < end; ) {
            int nameEnd = Encoding.getEnd(array, position);
            if (name.equalsRange(array, position, nameEnd)) {
                return new Value(array, nameEnd);
            }
            position = Encoding.getEnd(array, nameEnd);
        }
        return null;
    }

    /** Finds several members of this map in one pass. {@code sortedNames} are in the order of {@link #comparePayload}, as the members are. */
    public @Nullable Value[] findMembers(List<Value> sortedNames) {
        @Nullable Value[] values = new Value[sortedNames.size()];
        int nameIndex = 0;
        for (int position = payloadOffset; position < end && nameIndex < values.length; ) {
            Value name = sortedNames.get(nameIndex);
            int order = Encoding.comparePayloads(name.array, name.offset, array, position);
            if (order >= 0) {
                int nameEnd = Encoding.getEnd(array, position);
                values[nameIndex] = order == 0 ? new Value(array, nameEnd) : null;
                position = Encoding.getEnd(array, nameEnd);
            }
            nameIndex += order <= 0 ? 1 : 0;
        }
        return values;
    }

    /** Compares two strings, two numbers or two binaries in sort key order. */
    public int comparePayload(Value other) {
        return Arrays.compareUnsigned(array, payloadOffset, end, other.array, other.payloadOffset, other.end);
    }

    /** Returns whether this equals the value from {@code otherOffset} to {@code otherEnd}. */
    public boolean equalsRange(byte[] other, int otherOffset, int otherEnd) {
        return array[offset] == other[otherOffset] && Arrays.equals(array, offset, end, other, otherOffset, otherEnd);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Value value && equalsRange(value.array, value.offset, value.end);
    }

    @Override
    public int hashCode() {
        int hash = 0;
        for (int position = offset; position < end; position++) {
            hash = 31 * hash + array[position];
        }
        return hash;
    }

    @Override
    public String toString() {
        Object payload =
                getType() == ValueType.B ? Base64.getEncoder().encodeToString(getBinary()) : Items.decodeValue(this);
        return "{" + getType() + ":" + payload + "}";
    }

    private void requireType(ValueType expectedType) {
        if (getType() != expectedType) {
            throw Invariants.createViolation("expected type=%s, got type=%s", expectedType, getType());
        }
    }
}
