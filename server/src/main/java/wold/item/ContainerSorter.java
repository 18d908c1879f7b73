package wold.item;

import java.util.Arrays;

/** Puts the members of a map, or the elements of a set, in canonical order. */
final class ContainerSorter {
    private static final int MAX_INSERTION_SORT_ENTRIES = 16;

    private ContainerSorter() {}

    /** Sorts the payload from {@code start} to {@code end} in place. Rejects duplicates and an empty set. */
    static void sortEntries(ValueType type, byte[] array, int start, int end) {
        if (start == end && type.isSet()) {
            String elementName = type == ValueType.SS ? "string" : type == ValueType.NS ? "number" : "binary";
            throw ValidationException.createForParameter("An " + elementName + " set  may not be empty");
        }
        int entryCount = 0;
        boolean sorted = true;
        for (int offset = start, previous = -1; offset < end; offset = Encoding.getEntryEnd(type, array, offset)) {
            sorted = sorted && (previous < 0 || Encoding.comparePayloads(array, previous, array, offset) < 0);
            previous = offset;
            entryCount++;
        }
        if (sorted) {
            return;
        }
        byte[] unsorted = Arrays.copyOfRange(array, start, end);
        int[] offsets = new int[entryCount];
        for (int index = 1; index < entryCount; index++) {
            offsets[index] = Encoding.getEntryEnd(type, unsorted, offsets[index - 1]);
        }
        int position = start;
        for (int offset : sortOffsets(type, unsorted, offsets)) {
            int entryLength = Encoding.getEntryEnd(type, unsorted, offset) - offset;
            System.arraycopy(unsorted, offset, array, position, entryLength);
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
