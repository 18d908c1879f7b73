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
    static long writeCheckpoint(KeyValueEngine engine, KeyFilter filter, List<WriteBuffer> buffers, EngineLayout.Checkpoint checkpoint) {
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
                addKeys(filter, run);
writeRun(writer, run);
                rowCount += run.references().length;
            }
            writer.commit();
        }
        return rowCount;
    }

    private static void addKeys(KeyFilter filter, SortedRun run) {
LookupKey key = new LookupKey(filter);
long[] hashes = new long[run.references().length];
for (int i = 0; i < hashes.length; i++) {
hashes[i] = key.assign(run.rows(), run.references()[i]).getLongHash();
}
filter.addKeys(hashes, hashes.length);
}

private static void writeRun(KeyValueEngine.BulkWriter writer, SortedRun run) {
        BufferedRows rows = run.rows();
        ByteBuffer[] keyViews = new ByteBuffer[rows.pages().length];
        ByteBuffer[] valueViews = new ByteBuffer[rows.pages().length];
        for (long reference : run.references()) {
            int pageIndex = BufferedRows.getPageIndex(reference);
            if (keyViews[pageIndex] == null) {
                keyViews[pageIndex] = rows.pages()[pageIndex].asByteBuffer();
                valueViews[pageIndex] = keyViews[pageIndex].duplicate();
            }
            int keyOffset = BufferedRows.getKeyOffset(reference);
            int valueOffset = keyOffset + rows.getKeyLength(reference);
            int valueLength = rows.getValueLength(reference);
            writer.put(
                    keyViews[pageIndex].limit(valueOffset).position(keyOffset),
                    valueLength < 0
                            ? null
                            : valueViews[pageIndex]
                                    .limit(valueOffset + valueLength)
                                    .position(valueOffset));
        }
    }
}
