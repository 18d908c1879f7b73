package wold.storage.checkpoint;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import wold.runtime.KeyValueEngine;
import wold.runtime.Row;
import wold.storage.buffer.BufferedRows;
import wold.storage.buffer.ShardBuffer;
import wold.storage.buffer.SortedRun;
import wold.storage.buffer.WriteBuffer;
import wold.storage.format.EngineLayout;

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
            writer.put(
                    MemorySegment.ofArray(EngineLayout.prependPrefix(checkpointRow.key(), checkpointRow.value())),
                    0,
                    checkpointRow.key().length,
                    checkpointRow.value().length);
            for (ShardBuffer shardBuffer : shardBuffers) {
                SortedRun run = shardBuffer.captureRows().get();
                writeRun(writer, run);
                rowCount += run.references().length;
            }
            writer.commit();
        }
        return rowCount;
    }

    private static void writeRun(KeyValueEngine.BulkWriter writer, SortedRun run) {
        BufferedRows rows = run.rows();
        for (long reference : run.references()) {
            writer.put(
                    rows.getPage(reference),
                    BufferedRows.getKeyOffset(reference),
                    rows.getKeyLength(reference),
                    rows.getValueLength(reference));
        }
    }
}
