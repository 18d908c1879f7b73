package wold.storage;

import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import wold.runtime.Row;
import wold.storage.buffer.SortedRun;
import wold.storage.engine.Engine;
import wold.storage.engine.RowCursor;

/**
 * Replaces the value of each row by that of the row to which it refers. It belongs to one {@link LoopRows#submitTask}, so both rows are of one moment.
 *
 * @param getEngineKey maps a value of {@code base} to the key of an existing row
 * @param runs the write buffers' rows, the older first
 */
record JoiningCursor(RowCursor base, UnaryOperator<byte[]> getEngineKey, List<SortedRun> runs, Engine engine)
        implements RowCursor {
    @Override
    public @Nullable Row readRow() {
        Row row = base.readRow();
        if (row == null) {
            return null;
        }
        byte[] value = readValue(getEngineKey.apply(row.value()));
        // The rows of a discarded range disappear in any order, and the caller then discards the result.
        return value == null ? row : new Row(row.key(), value);
    }

    private byte @Nullable [] readValue(byte[] engineKey) {
        for (SortedRun run : runs.reversed()) {
            if (run.containsKey(engineKey)) {
                return run.copyValue(engineKey);
            }
        }
        return engine.readValue(engineKey);
    }

    @Override
    public void close() {
        base.close();
    }
}
