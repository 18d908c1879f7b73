package wold.storage;

import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import wold.runtime.ByteWriter;
import wold.runtime.Row;
import wold.runtime.ShardStore;
import wold.storage.engine.RowCursor;
import wold.storage.format.EngineLayout;
import wold.storage.format.Envelope;

/** Encodes a shard's rows as chunks: an {@link Envelope} of length-prefixed keys and values. */
final class SnapshotSource implements ShardStore.SnapshotReader {
    static final int CHUNK_VERSION = 1;

    private final LoopRows rows;
    private final Executor executor;
    private boolean isClosed;

    /** Only the maintenance executor uses it. */
    private @Nullable RowCursor cursor;

    SnapshotSource(LoopRows rows, Supplier<RowCursor> view) {
        this.rows = rows;
        this.executor = rows.context.environment().maintenanceExecutor();
        rows.submitTask(executor, () -> cursor = view.get(), _ -> {});
    }

    @Override
    public void readChunk(int maxBytes, Consumer<byte[]> onChunk) {
        rows.submitTask(executor, () -> encodeChunk(maxBytes), chunk -> {
            if (!isClosed) {
                onChunk.accept(chunk);
            }
        });
    }

    @Override
    public void close() {
        isClosed = true;
        executor.execute(this::closeCursor);
    }

    private byte[] encodeChunk(int maxBytes) {
        ByteWriter chunk = Envelope.begin(CHUNK_VERSION);
        int emptyLength = chunk.getLength();
        while (cursor != null && chunk.getLength() - emptyLength < Math.max(1, maxBytes)) {
            Row row = cursor.readRow();
            if (row == null) {
                closeCursor();
            } else {
                int keyLength = row.key().length - EngineLayout.PREFIX_BYTES;
                chunk.writeVarint(keyLength)
                        .writeRaw(row.key(), EngineLayout.PREFIX_BYTES, keyLength)
                        .writeBytes(row.value());
            }
        }
        return chunk.getLength() == emptyLength ? new byte[0] : Envelope.appendChecksum(chunk);
    }

    private void closeCursor() {
        if (cursor != null) {
            cursor.close();
            cursor = null;
        }
    }
}
