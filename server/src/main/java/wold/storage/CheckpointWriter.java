package wold.storage;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import wold.runtime.KeyValueEngine;
import wold.runtime.Row;

/** Moves frozen write buffers into the engine in one atomic bulk write. */
final class CheckpointWriter {
    private CheckpointWriter() {}

    /** Returns the number of rows written. Blocks. */
    static long writeCheckpoint(KeyValueEngine engine, List<WriteBuffer> buffers, EngineLayout.Checkpoint checkpoint) {
        List<ShardBuffer> shardBuffers = buffers.stream()
                .flatMap(buffer -> buffer.getShardBuffers().stream())
                .sorted(Comparator.comparing(ShardBuffer::getPrefix, Arrays::compareUnsigned))
                .toList();
        long rowCount = 0;
        try (KeyValueEngine.BulkWriter writer = engine.beginBulkWrite()) {
            Row checkpointRow = EngineLayout.createCheckpointRow(checkpoint);
            writer.put(ByteBuffer.wrap(checkpointRow.key()), ByteBuffer.wrap(checkpointRow.value()));
            for (ShardBuffer shardBuffer : shardBuffers) {
                SortedRun run = shardBuffer.captureRows().get();
                writeRun(writer, shardBuffer.getWriteBuffer(), run);
                rowCount += run.references().length;
            }
            writer.commit();
        }
        return rowCount;
    }

    private static void writeRun(KeyValueEngine.BulkWriter writer, WriteBuffer buffer, SortedRun run) {
        BufferedRows rows = run.rows();

        for (long reference : run.references()) {
            WriteBuffer.PageViews views = buffer.getPageViews(reference);
            int keyOffset = BufferedRows.getKeyOffset(reference);
            int valueOffset = keyOffset + rows.getKeyLength(reference);
            int valueLength = rows.getValueLength(reference);
            writer.put(
                    views.key().limit(valueOffset).position(keyOffset),
                    valueLength < 0
                            ? null
                            : views.value().limit(valueOffset + valueLength).position(valueOffset));
        }
    }
}
