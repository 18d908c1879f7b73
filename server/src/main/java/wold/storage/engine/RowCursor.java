package wold.storage.engine;

import org.jspecify.annotations.Nullable;
import wold.runtime.Row;

/** Rows in key order, without deletions. One thread at a time calls it. */
public interface RowCursor extends AutoCloseable {
    /** Returns null after the last row. May block. */
    @Nullable
    Row readRow();

    @Override
    void close();
}
