package wold.expression;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import wold.item.Encoding;
import wold.item.Value;
import wold.item.ValueType;

/**
 * Finds children of the maps and lists of one item. A lookup is a scan, until an evaluation has made several in large
 * containers. From then on each large container is indexed once, so the cost is the sum of the item's and the
 * expression's lengths and not their product.
 */
final class PathResolver {
    private static final int MIN_INDEXED_BYTES = 1024;
    private static final int MAX_LARGE_SCANS = 4;

    private final @Nullable Value item;
    private int largeScanCount;
    private @Nullable Map<Integer, int[]> entryOffsetsByContainerOffset;

    PathResolver(@Nullable Value item) {
        this.item = item;
    }

    @Nullable
    Value getItem() {
        return item;
    }

    @Nullable
    Value findMember(Value container, Value name) {
        if (container.getType() != ValueType.M || shouldScan(container)) {
            return container.findMember(name);
        }
        int[] offsets = getEntryOffsets(container);
        for (int low = 0, high = offsets.length - 1; low <= high; ) {
            int middle = (low + high) >>> 1;
            Value candidate = Value.wrap(container.getArray(), offsets[middle]);
            int order = candidate.comparePayload(name);
            if (order == 0) {
                return candidate.getMemberValue();
            } else if (order < 0) {
                low = middle + 1;
            } else {
                high = middle - 1;
            }
        }
        return null;
    }

    @Nullable
    Value findElement(Value container, int index) {
        if (container.getType() != ValueType.L || shouldScan(container)) {
            return container.findElement(index);
        }
        int[] offsets = getEntryOffsets(container);
        return index < offsets.length ? Value.wrap(container.getArray(), offsets[index]) : null;
    }

    private boolean shouldScan(Value container) {
        return container.getPayloadLength() < MIN_INDEXED_BYTES || ++largeScanCount <= MAX_LARGE_SCANS;
    }

    private int[] getEntryOffsets(Value container) {
        if (entryOffsetsByContainerOffset == null) {
            entryOffsetsByContainerOffset = new HashMap<>();
        }
        return entryOffsetsByContainerOffset.computeIfAbsent(container.getOffset(), _ -> indexEntries(container));
    }

    private static int[] indexEntries(Value container) {
        int[] offsets = new int[container.countElements()];
        int position = container.getPayloadOffset();
        for (int index = 0; index < offsets.length; index++) {
            offsets[index] = position;
            position = Encoding.getEntryEnd(container.getType(), container.getArray(), position);
        }
        return offsets;
    }
}
