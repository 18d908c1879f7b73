package wold.storage;

import wold.runtime.ShardStore;

/** Copies the rows of one shard to another through a snapshot, while the node runs. */
final class SnapshotTransfer {
    private static final int CHUNK_BYTES = 128 << 10;

    final ShardStore.SnapshotWriter writer;
    int maxChunkBytes;
    boolean isInstalled;

    private final ShardStore.SnapshotReader reader;

    SnapshotTransfer(StorageTestNode node, int sourceShard, int targetShard) {
        reader = node.getStore(sourceShard).openSnapshot();
        writer = node.getStore(targetShard).beginInstall();
        copyChunk();
    }

    private void copyChunk() {
        reader.readChunk(CHUNK_BYTES, chunk -> {
            maxChunkBytes = Math.max(maxChunkBytes, chunk.length);
            if (chunk.length > 0) {
                writer.writeChunk(chunk, this::copyChunk);
            } else {
                reader.close();
                if (writer.canCommit()) {
                    writer.commit(() -> isInstalled = true);
                }
            }
        });
    }
}
