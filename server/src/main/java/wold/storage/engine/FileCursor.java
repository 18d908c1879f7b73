package wold.storage.engine;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wold.runtime.KeyRange;
import wold.runtime.Row;

/** Visits the rows of one sorted file in some key ranges, deletions included, without copying them. */
public final class FileCursor {
    final BlockReader reader;

    private final SortedFile file;
    private final Block block;
    private final List<KeyRange> ranges;
    private final int direction;
    private int rangeIndex = -1;
    private boolean isLastBlockOfRange = true;
    private int rowIndex;

    /** The rows of the current block from {@code startIndex} up to {@link #endIndex} lie in the current range. */
    private int startIndex;

    private int endIndex;

    /** {@code ranges} are disjoint and ascending. */
    FileCursor(SortedFile file, BlockReader reader, List<KeyRange> ranges, boolean descending) {
        this.file = file;
        this.reader = reader;
        this.block = reader.block;
        this.ranges = descending ? ranges.reversed() : ranges;
        this.direction = descending ? -1 : 1;
    }

    /** Returns false after the last row, and must not be called again then. */
    public boolean moveToNextRow() {
        rowIndex += direction;
        return (rowIndex >= startIndex && rowIndex < endIndex) || moveToNextBlock();
    }

    /** Returns the array that holds the current key and, directly after it, the value. */
    public byte[] getArray() {
        return block.getArray();
    }

    public int getKeyOffset() {
        return block.getKeyOffset(rowIndex);
    }

    public int getKeyLength() {
        return block.getKeyLength(rowIndex);
    }

    /** Returns -1 for a deletion. */
    public int getValueLength() {
        return block.getValueLength(rowIndex);
    }

    byte[] copyKey() {
        return block.copyKey(rowIndex);
    }

    /** Returns null for a deletion. */
    @Nullable
    Row copyRow() {
        byte[] value = block.copyValue(rowIndex);
        return value == null ? null : new Row(block.copyKey(rowIndex), value);
    }

    private boolean moveToNextBlock() {
        do {
            if (isLastBlockOfRange || !reader.readAdjacentBlock(file, direction)) {
                if (++rangeIndex == ranges.size()) {
                    return false;
                }
                KeyRange nextRange = ranges.get(rangeIndex);
                byte[] key = direction > 0 ? nextRange.start() : nextRange.end();
                reader.seekBlock(file, file.findSection(key), key);
            }
            KeyRange range = ranges.get(rangeIndex);
            startIndex = block.findLowerBound(range.start());
            endIndex = block.findLowerBound(range.end());
            isLastBlockOfRange = direction > 0 ? endIndex < block.getRowCount() : startIndex > 0;
        } while (startIndex >= endIndex);
        rowIndex = direction > 0 ? startIndex : endIndex - 1;
        return true;
    }
}
