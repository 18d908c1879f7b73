package wold.item;

import java.util.Arrays;

/** Puts the members of a map, or the elements of a set, in canonical order. */
final class ContainerSorter {
    private static final int MAX_INSERTION_SORT_ENTRIES = 16;

    private ContainerSorter() {}

    /** Returns whether the payload from {@code start} to {@code end} is strictly ascending. Rejects an empty set. */
    static boolean isSorted(ValueType type, byte[] array, int start, int end) {
        if (start == end && type.isSet()) {
            throw ValidationException.createForParameter(
                    type == ValueType.BS
                            ? "Binary sets should not be empty"
                            : "An " + (type == ValueType.SS ? "string" : "number") + " set  may not be empty");
        }
        for (int offset = start, previous = -1; offset < end; offset = Encoding.getEntryEnd(type, array, offset)) {
            if (previous >= 0 && Encoding.comparePayloads(array, previous, array, offset) >= 0) {
                return false;
            }
            previous = offset;
        }
        return true;
    }

    /** Sorts the payload in place and rejects duplicates. Overwrites as many bytes after {@code end} as the payload has. */
    static void sortEntries(ValueType type, byte[] array, int start, int end) {
        System.arraycopy(array, start, array, end, end - start);
        int entryCount = 0;
        for (int offset = start; offset < end; offset = Encoding.getEntryEnd(type, array, offset)) {
            entryCount++;
        }
        int[] offsets = new int[entryCount];
        for (int index = 0, offset = end; index < entryCount; index++) {
            offsets[index] = offset;
            offset = Encoding.getEntryEnd(type, array, offset);
        }
        int position = start;
        for (int offset : sortOffsets(type, array, offsets)) {
            int entryLength = Encoding.getEntryEnd(type, array, offset) - offset;
            System.arraycopy(array, offset, array, position, entryLength);
            position += entryLength;
        }
    }

    /** A sort compares every pair that ends up adjacent, so the comparison finds every duplicate. */
    private static int[] sortOffsets(ValueType type, byte[] entries, int[] offsets) {
        if (offsets.length > MAX_INSERTION_SORT_ENTRIES) {
            return Arrays.stream(offsets)
                    .boxed()
                    .sorted((left, right) -> compareEntries(type, entries, left, right))
                    .mapToInt(Integer::intValue)
                    .toArray();
        }
        for (int index = 1; index < offsets.length; index++) {
            int offset = offsets[index];
            int target = index;
            for (; target > 0 && compareEntries(type, entries, offsets[target - 1], offset) > 0; target--) {
                offsets[target] = offsets[target - 1];
            }
            offsets[target] = offset;
        }
        return offsets;
    }

    private static int compareEntries(ValueType type, byte[] entries, int leftOffset, int rightOffset) {
        int order = Encoding.comparePayloads(entries, leftOffset, entries, rightOffset);
        if (order == 0 && leftOffset != rightOffset) {
            throw ValidationException.createForParameter(
                    type == ValueType.M
                            ? "Duplicate member name: "
                                    + Value.wrap(entries, leftOffset).getString()
                            : "Input collection of type " + type + " contains duplicates.");
        }
        return order;
    }
}
