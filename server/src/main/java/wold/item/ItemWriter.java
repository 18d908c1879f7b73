package wold.item;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import wold.runtime.Invariants;

/**
 * Writes one value, usually an item, in canonical form from a stream of calls. Inside a map, each value follows its
 * {@link #writeName}. Invalid input throws {@link ValidationException}, after which the writer needs {@link #reset}.
 */
public final class ItemWriter {
    private static final int DEFAULT_CAPACITY = 1024;
    private static final int MAX_RETAINED_CAPACITY = 1 << 20;
    private static final int MAX_NAME_BYTES = 65_535;

    /** The header space reserved for a container. It fits payloads of 15 to 142 bytes; others are moved. */
    private static final int RESERVED_HEADER_BYTES = 2;

    private byte[] array;
    private int length;

    /** The number of open containers. */
    private int depth;

    /**
     * The offset of the innermost open container. Until it ends, its reserved header holds its type, and {@link
     * #parentOffsets} holds the offsets of the containers around it.
     */
    private int containerOffset;

    private int[] parentOffsets = {};

    public ItemWriter() {
        this(DEFAULT_CAPACITY);
    }

    public ItemWriter(int initialCapacity) {
        array = new byte[initialCapacity];
    }

    public ItemWriter reset() {
        if (array.length > MAX_RETAINED_CAPACITY) {
            array = new byte[DEFAULT_CAPACITY];
        }
        length = 0;
        depth = 0;
        return this;
    }

    /** Returns the backing array, which the next write may replace. */
    byte[] getArray() {
        return array;
    }

    public int getLength() {
        return length;
    }

    public byte[] toByteArray() {
        if (depth != 0) {
            throw Invariants.createViolation("expected no open container, got depth=%d", depth);
        }
        return Arrays.copyOf(array, length);
    }

    /** Starts a map, list or set. */
    public ItemWriter beginContainer(ValueType type) {
        prepareValue(RESERVED_HEADER_BYTES);
        if (depth > 0) {
            if (depth > parentOffsets.length) {
                parentOffsets = Arrays.copyOf(parentOffsets, Items.MAX_NESTING_LEVELS);
            }
            parentOffsets[depth - 1] = containerOffset;
        }
        depth++;
        containerOffset = length;
        Encoding.writeHeader(array, length, type, 0);
        length += RESERVED_HEADER_BYTES;
        return this;
    }

    /** Ends the innermost container. Sorts a map or set, and rejects duplicates and an empty set. */
    public ItemWriter endContainer() {
        ValueType type = Encoding.getType(array, containerOffset);
        int payloadOffset = containerOffset + RESERVED_HEADER_BYTES;
        if (type != ValueType.L && !ContainerSorter.isSorted(type, array, payloadOffset, length)) {
            ensureCapacity(length - payloadOffset);
            ContainerSorter.sortEntries(type, array, payloadOffset, length);
        }
        return endSortedContainer();
    }

    /** Ends the innermost container, whose content the caller wrote in canonical order. */
    public ItemWriter endSortedContainer() {
        int payloadOffset = containerOffset + RESERVED_HEADER_BYTES;
        finishValue(containerOffset, Encoding.getType(array, containerOffset), payloadOffset, length - payloadOffset);
        depth--;
        if (depth > 0) {
            containerOffset = parentOffsets[depth - 1];
        }
        return this;
    }

    /** Like {@link #endSortedContainer}, but if the container is empty, discards everything from {@code offset} on. */
    public void endOrDiscardContainer(int offset) {
        boolean empty = length == containerOffset + RESERVED_HEADER_BYTES;
        endSortedContainer();
        if (empty) {
            length = offset;
        }
    }

    public ItemWriter writeName(String name) {
        int offset = length;
        writeString(name);
        return checkName(length - Encoding.getPayloadOffset(array, offset));
    }

    /** The caller has checked that every byte is below 0x80. */
    public ItemWriter writeAsciiName(byte[] source, int offset, int count) {
        return writeAsciiString(source, offset, count).checkName(count);
    }

    /** The caller has checked that every byte is below 0x80. */
    public ItemWriter writeAsciiString(byte[] source, int offset, int count) {
        return writeScalar(ValueType.S, source, offset, count);
    }

    private ItemWriter checkName(int nameLength) {
        if (nameLength == 0 && depth == 1) {
            throw new ValidationException("Empty attribute name");
        }
        if (nameLength > MAX_NAME_BYTES) {
            throw ValidationException.createForParameter("Attribute name is too large, must be less than 65536 bytes");
        }
        return this;
    }

    public ItemWriter writeString(String text) {
        int charCount = text.length();
        int position = beginScalar(ValueType.S, charCount);
        byte[] target = array;
        int combinedBits = 0;
        for (int index = 0; index < charCount; index++) {
            char next = text.charAt(index);
            combinedBits |= next;
            target[position + index] = (byte) next;
        }
        if (combinedBits >= 0x80) {
            return writeNonAsciiString(text);
        }
        length = position + charCount;
        return this;
    }

    private ItemWriter writeNonAsciiString(String text) {
        // getBytes would replace an unpaired surrogate with '?', and so map distinct strings to one key.
        for (int index = 0; index < text.length(); ) {
            int codePoint = text.codePointAt(index);
            if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
                throw ValidationException.createForParameter("A string has an unpaired surrogate at index " + index);
            }
            index += Character.charCount(codePoint);
        }
        byte[] encoded = text.getBytes(UTF_8);
        return writeScalar(ValueType.S, encoded, 0, encoded.length);
    }

    public ItemWriter writeNumber(String text) {
        byte[] bytes = text.getBytes(UTF_8);
        return writeNumber(bytes, 0, bytes.length);
    }

    public ItemWriter writeNumber(byte[] text, int offset, int count) {
        int payloadOffset = beginNumber();
        return finishNumber(Decimals.parseNumber(text, offset, count, array, payloadOffset));
    }

    public ItemWriter writeNumber(long number) {
        int payloadOffset = beginNumber();
        return finishNumber(Decimals.encodeUnscaled(number, 0, array, payloadOffset));
    }

    /** Writes the exact sum of two numbers, or {@code left - right} if {@code subtract}. */
    public ItemWriter writeSum(Value left, Value right, boolean subtract) {
        int payloadOffset = beginNumber();
        return finishNumber(Decimals.addNumbers(left, right, subtract, array, payloadOffset));
    }

    public ItemWriter writeBinary(byte[] source, int offset, int count) {
        return writeScalar(ValueType.B, source, offset, count);
    }

    public ItemWriter writeBoolean(boolean value) {
        length = beginScalar(ValueType.BOOL, 1);
        array[length++] = (byte) (value ? 1 : 0);
        return this;
    }

    public ItemWriter writeNull() {
        length = beginScalar(ValueType.NULL, 0);
        return this;
    }

    /** Copies a value. Its nesting is not checked. */
    public ItemWriter writeValue(Value value) {
        return writeEncoded(value.getArray(), value.getOffset(), value.getEnd());
    }

    /** Copies the whole values from {@code offset} to {@code end}. Their nesting is not checked. */
    public ItemWriter writeEncoded(byte[] source, int offset, int end) {
        ensureCapacity(end - offset);
        System.arraycopy(source, offset, array, length, end - offset);
        length += end - offset;
        return this;
    }

    ItemWriter writeScalar(ValueType type, byte[] source, int offset, int count) {
        length = beginScalar(type, count);
        return writeEncoded(source, offset, offset + count);
    }

    /** Writes a header without advancing, and returns the offset of the payload. */
    private int beginScalar(ValueType type, int payloadLength) {
        prepareValue(Encoding.MAX_HEADER_BYTES + payloadLength);
        return Encoding.writeHeader(array, length, type, payloadLength);
    }

    private int beginNumber() {
        prepareValue(1 + Decimals.MAX_PAYLOAD_BYTES);
        return length + 1;
    }

    private ItemWriter finishNumber(int end) {
        int offset = length;
        length = end;
        finishValue(offset, ValueType.N, offset + 1, end - offset - 1);
        return this;
    }

    /** Writes the header of the last value, and moves its payload if the header needs more or less space. */
    private void finishValue(int offset, ValueType type, int payloadOffset, int payloadLength) {
        int displacement = offset + Encoding.getHeaderLength(payloadLength) - payloadOffset;
        if (displacement != 0) {
            ensureCapacity(displacement);
            System.arraycopy(array, payloadOffset, array, payloadOffset + displacement, payloadLength);
            length += displacement;
        }
        Encoding.writeHeader(array, offset, type, payloadLength);
    }

    private void prepareValue(int maxBytes) {
        // The elements of a set are on the level of the set.
        if (depth > Items.MAX_NESTING_LEVELS
                && !Encoding.getType(array, containerOffset).isSet()) {
            throw Items.createNestingError();
        }
        ensureCapacity(maxBytes);
    }

    private void ensureCapacity(int count) {
        if (array.length - length < count) {
            array = Arrays.copyOf(array, Math.max(array.length * 2, length + count));
        }
    }
}
