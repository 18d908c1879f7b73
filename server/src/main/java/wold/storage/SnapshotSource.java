package wold.storage;

import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.runtime.Row;
import wold.runtime.ShardStore;
import wold.storage.engine.RowCursor;
import wold.storage.format.EngineLayout;
import wold.storage.format.Envelope;

/**
 * Encodes a shard's rows as chunks: an {@link Envelope} of length-prefixed keys and values. The last value of a chunk may
 * continue at the start of the next.
 */
final class SnapshotSource implements ShardStore.SnapshotReader {
    static final int CHUNK_VERSION = 2;

    /** The most bytes of one value in a chunk. A shard's saved state is one row, which can exceed a peer frame. */
    private static final int MAX_FRAGMENT_BYTES = 512 << 10;

    private final LoopRows rows;
    private final Executor executor;
    private final Runnable releaseBudget;
    private boolean isClosed;

    /** Only the maintenance executor uses it. */
    private @Nullable RowCursor cursor;

    /** The part of the last row's value that is in no chunk yet. Only the maintenance executor uses it. */
    private ByteReader unsentValue = new ByteReader(new byte[0]);

    SnapshotSource(LoopRows rows, Supplier<RowCursor> view, Runnable releaseBudget) {
        this.releaseBudget = releaseBudget;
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
        writeFragment(chunk);
        while (cursor != null
                && !unsentValue.hasRemaining()
                && chunk.getLength() - emptyLength < Math.max(1, maxBytes)) {
            Row row = cursor.readRow();
            if (row == null) {
                closeCursor();
            } else {
                int keyLength = row.key().length - EngineLayout.PREFIX_BYTES;
                chunk.writeVarint(keyLength)
                        .writeRaw(row.key(), EngineLayout.PREFIX_BYTES, keyLength)
                        .writeVarint(row.value().length);
                unsentValue = new ByteReader(row.value());
                writeFragment(chunk);
            }
        }
        return chunk.getLength() == emptyLength ? new byte[0] : Envelope.appendChecksum(chunk);
    }

    private void writeFragment(ByteWriter chunk) {
        int byteCount = Math.min(MAX_FRAGMENT_BYTES, unsentValue.getRemaining());
        chunk.writeRaw(unsentValue.getArray(), unsentValue.skip(byteCount), byteCount);
    }

    private void closeCursor() {
        if (cursor != null) {
            cursor.close();
            cursor = null;
            releaseBudget.run();
        }
    }
}
