package wold.item;

/** Puts the members of a map, or the elements of a set, in canonical order. */
final class ContainerSorter {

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
        // The JDK sorts with a comparator only objects, which would take several times the memory.
        int[] source = offsets;
        int[] target = new int[offsets.length];
        for (int runLength = 1; runLength < offsets.length; runLength *= 2) {
            for (int start = 0; start < offsets.length; start += 2 * runLength) {
                int middle = Math.min(start + runLength, offsets.length);
                int end = Math.min(middle + runLength, offsets.length);
                for (int index = start, left = start, right = middle; index < end; index++) {
                    boolean takesLeft = right == end
                            || (left < middle && compareEntries(type, entries, source[left], source[right]) < 0);
                    target[index] = takesLeft ? source[left++] : source[right++];
                }
            }
            int[] merged = target;
            target = source;
            source = merged;
        }
        return source;
    }

    private static int compareEntries(ValueType type, byte[] entries, int leftOffset, int rightOffset) {
        int order = Encoding.comparePayloads(entries, leftOffset, entries, rightOffset);
        if (order == 0) {
            throw ValidationException.createForParameter(
                    type == ValueType.M
                            ? "Duplicate member name: "
                                    + Value.wrap(entries, leftOffset).getString()
                            : "Input collection of type " + type + " contains duplicates.");
        }
        return order;
    }
}
