package wold.item;

import java.util.Arrays;

/** A reusable sequence of encoded values in one array. Its views are valid until the next {@link #clear}. */
public final class ScalarList {
    private final ItemWriter writer = new ItemWriter();
    private int[] offsets = new int[16];
    private int count;

    public void clear() {
        writer.reset();
        count = 0;
    }

    /** Returns the writer, to which the caller writes exactly one value. */
    public ItemWriter beginValue() {
        if (count == offsets.length) {
            offsets = Arrays.copyOf(offsets, 2 * count);
        }
        offsets[count++] = writer.getLength();
        return writer;
    }

    public int getCount() {
        return count;
    }

    public int getEncodedLength() {
        return writer.getLength();
    }

    public Value getValue(int index) {
        return Value.wrap(writer.getArray(), offsets[index]);
    }

    /** Copies a value so that it ends at {@code targetEnd}, and returns its offset in {@code target}. */
    public int prependValue(int index, byte[] target, int targetEnd) {
        int length = (index + 1 < count ? offsets[index + 1] : writer.getLength()) - offsets[index];
        System.arraycopy(writer.getArray(), offsets[index], target, targetEnd - length, length);
        return targetEnd - length;
    }

    /** Returns the index of the first value that equals {@code value}, or -1. */
    public int findIndex(Value value) {
        for (int index = 0; index < count; index++) {
            if (getValue(index).equals(value)) {
                return index;
            }
        }
        return -1;
    }
}
