package wold.item;

import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Puts the members of a map, or the elements of a set, in canonical order. */
final class ContainerSorter {

    private static final int MAX_LISTED_ELEMENTS = 20;
    private static final int MAX_LISTED_BYTES = 512;

    private ContainerSorter() {}

    /** Returns whether the payload from {@code start} to {@code end} is strictly ascending. Rejects an empty set. */
    static boolean isSorted(ValueType type, byte[] array, int start, int end) {
        if (start == end && type.isSet()) {
            throw new EmptySetException(type);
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
        int[] sortedOffsets;
        try {
            sortedOffsets = sortOffsets(type, array, offsets);
        } catch (ValidationException e) {
            throw type == ValueType.M
                            || type == ValueType.NS
                            || entryCount > MAX_LISTED_ELEMENTS
                            || end - start > MAX_LISTED_BYTES
                    ? e
                    : listDuplicates(type, array, end, end + (end - start));
        }
        for (int offset : sortedOffsets) {
            int entryLength = Encoding.getEntryEnd(type, array, offset) - offset;
            System.arraycopy(array, offset, array, position, entryLength);
            position += entryLength;
        }
    }

    /** Like DynamoDB, it lists the elements before the first duplicate in order, and the others as they were sent. */
    private static ValidationException listDuplicates(ValueType type, byte[] array, int start, int end) {
        SortedSet<Value> distinct = new TreeSet<>(Value::comparePayload);
        List<Value> remaining = new ArrayList<>();
        for (int offset = start; offset < end; offset = Encoding.getEntryEnd(type, array, offset)) {
            Value element = Value.wrap(array, offset);
            if (!remaining.isEmpty() || !distinct.add(element)) {
                remaining.add(element);
            }
        }
        Stream<Value> elements = Stream.concat(distinct.stream(), remaining.stream());
        String list = type == ValueType.SS
                ? elements.map(Value::getString).collect(Collectors.joining("\", \"", "[\"", "\"]"))
                : elements.map(element -> Base64.getEncoder().encodeToString(element.getBinary()))
                        .collect(Collectors.joining("\",\"", "[\"", "\"]of type BS"));
        return ValidationException.createForParameter("Input collection " + list + " contains duplicates.");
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
                            : "Input collection contains duplicates.");
        }
        return order;
    }
}
