package wold.expression;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import wold.item.Encoding;
import wold.item.Value;
import wold.item.ValueType;

/**
 * Finds children of the maps and lists of one item, by offset. A lookup is a scan, until an evaluation has made several
 * in large containers. From then on each large container is indexed once, so the cost is the sum of the item's and the
 * expression's lengths and not their product.
 */
final class PathResolver {
    static final int ABSENT = -1;
    private static final int MIN_INDEXED_BYTES = 1024;
    private static final int MAX_LARGE_SCANS = 4;

    private final WorkMeter meter;
    private byte[] item = {};
    private int largeScanCount;
    private @Nullable Map<Integer, int[]> entryOffsetsByContainerOffset;

    PathResolver(WorkMeter meter) {
        this.meter = meter;
    }

    void open(byte[] newItem) {
        item = newItem;
        largeScanCount = 0;
        entryOffsetsByContainerOffset = null;
    }

    Value getValue(int offset) {
        return Value.wrap(item, offset);
    }

    /** Returns the offset of the value of the member whose name is at {@code nameOffset} in {@code names}. */
    int findMember(int mapOffset, byte[] names, int nameOffset) {
        if (Encoding.getType(item, mapOffset) != ValueType.M) {
            return ABSENT;
        }
        meter.addBulkBytes(Encoding.getEnd(names, nameOffset) - nameOffset);
        int end = Encoding.getEnd(item, mapOffset);
        if (!shouldScan(end - mapOffset)) {
            return searchMembers(getEntryOffsets(mapOffset), names, nameOffset);
        }
        for (int position = Encoding.getPayloadOffset(item, mapOffset); position < end; ) {
            meter.addSteps(1);
            int valueOffset = Encoding.getEnd(item, position);
            if (item[position] == names[nameOffset]
                    && Encoding.comparePayloads(item, position, names, nameOffset) == 0) {
                return valueOffset;
            }
            position = Encoding.getEnd(item, valueOffset);
        }
        return ABSENT;
    }

    int findElement(int listOffset, long index) {
        if (Encoding.getType(item, listOffset) != ValueType.L) {
            return ABSENT;
        }
        int end = Encoding.getEnd(item, listOffset);
        if (!shouldScan(end - listOffset)) {
            int[] offsets = getEntryOffsets(listOffset);
            return index < offsets.length ? offsets[(int) index] : ABSENT;
        }
        int position = Encoding.getPayloadOffset(item, listOffset);
        for (long skipped = 0; skipped < index && position < end; skipped++) {
            meter.addSteps(1);
            position = Encoding.getEnd(item, position);
        }
        return position < end ? position : ABSENT;
    }

    private int searchMembers(int[] offsets, byte[] names, int nameOffset) {
        for (int low = 0, high = offsets.length - 1; low <= high; ) {
            int middle = (low + high) >>> 1;
            int order = Encoding.comparePayloads(item, offsets[middle], names, nameOffset);
            if (order == 0) {
                return Encoding.getEnd(item, offsets[middle]);
            } else if (order < 0) {
                low = middle + 1;
            } else {
                high = middle - 1;
            }
        }
        return ABSENT;
    }

    private boolean shouldScan(int containerLength) {
        return containerLength < MIN_INDEXED_BYTES || ++largeScanCount <= MAX_LARGE_SCANS;
    }

    private int[] getEntryOffsets(int containerOffset) {
        if (entryOffsetsByContainerOffset == null) {
            entryOffsetsByContainerOffset = new HashMap<>();
        }
        return entryOffsetsByContainerOffset.computeIfAbsent(containerOffset, this::indexEntries);
    }

    private int[] indexEntries(int containerOffset) {
        Value container = getValue(containerOffset);
        int[] offsets = new int[container.countElements()];
        meter.addSteps(offsets.length);
        int position = container.getPayloadOffset();
        for (int index = 0; index < offsets.length; index++) {
            offsets[index] = position;
            position = Encoding.getEntryEnd(container.getType(), item, position);
        }
        return offsets;
    }
}
