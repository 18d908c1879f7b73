package wold.storage.buffer;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wold.runtime.KeyRange;
import wold.runtime.Row;
import wold.storage.engine.RowCursor;

/** Lays buffered rows over those of another cursor, which it closes. */
public final class MergingCursor implements RowCursor {
    private final RowCursor base;
    private final boolean descending;
    private final SortedRun run;
    private final int endIndex;
    private int index;

    /** Copies of the rows that are left, last one first, once the write buffer's pages may no longer be read. */
    private final List<Write> detachedWrites = new ArrayList<>();

    private @Nullable Write nextWrite;
    private @Nullable Row nextBaseRow;
    private boolean isBaseExhausted;

    private record Write(byte[] key, byte @Nullable [] value) {}

    public MergingCursor(RowCursor base, SortedRun run, KeyRange range, boolean descending) {
        this.base = base;
        this.descending = descending;
        this.run = run;
        int low = run.findLowerBound(range.start(), 0);
        int high = run.findLowerBound(range.end(), low);
        this.index = descending ? high - 1 : low;
        this.endIndex = descending ? low - 1 : high;
    }

    /** Copies the buffered rows to the heap, so that this cursor can outlive their write buffer. */
    public void detachFromBuffer() {
        List<Write> writes = new ArrayList<>();
        while (index != endIndex) {
            writes.add(copyWrite());
        }
        detachedWrites.addAll(writes.reversed());
    }

    @Override
    public @Nullable Row readRow() {
        while (true) {
            if (nextBaseRow == null && !isBaseExhausted) {
                nextBaseRow = base.readRow();
                isBaseExhausted = nextBaseRow == null;
            }
            if (nextWrite == null) {
                nextWrite =
                        index != endIndex ? copyWrite() : detachedWrites.isEmpty() ? null : detachedWrites.removeLast();
            }
            Row baseRow = nextBaseRow;
            Write write = nextWrite;
            int order = baseRow == null || write == null
                    ? 1
                    : Arrays.compareUnsigned(baseRow.key(), write.key()) * (descending ? -1 : 1);
            if (write == null || order < 0) {
                nextBaseRow = null;
                return baseRow;
            }
            if (order == 0) {
                nextBaseRow = null;
            }
            nextWrite = null;
            if (write.value() != null) {
                return new Row(write.key(), write.value());
            }
        }
    }

    @Override
    public void close() {
        base.close();
    }

    private Write copyWrite() {
        long reference = run.references()[index];
        index += descending ? -1 : 1;
        return new Write(run.rows().copyKey(reference), run.rows().copyValue(reference));
    }
}
