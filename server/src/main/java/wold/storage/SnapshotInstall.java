package wold.storage;

import org.agrona.collections.LongArrayList;
import wold.runtime.ByteReader;
import wold.runtime.ByteWriter;
import wold.runtime.DecodingException;
import wold.runtime.ShardStore;
import wold.storage.checkpoint.InstallCommitter;
import wold.storage.engine.SortedFileWriter;
import wold.storage.environment.TaskBarrier;
import wold.storage.format.EngineLayout;
import wold.storage.format.Envelope;

/** Writes a snapshot's chunks into one sorted file, under a generation that is not live yet. */
final class SnapshotInstall implements ShardStore.SnapshotWriter {
    private final LoopRows rows;
    private final InstallCommitter committer;
    private final CachedShardStore store;
    private final int shard;
    private final int generation;

    /** Only the maintenance executor uses it. */
    private final SortedFileWriter writer;

    private boolean isCommitted;
    private volatile boolean isAborted;

    SnapshotInstall(LoopRows rows, InstallCommitter committer, CachedShardStore store, int shard, int generation) {
        this.rows = rows;
        this.committer = committer;
        this.store = store;
        this.shard = shard;
        this.generation = generation;
        this.writer = rows.engine.createWriter(true);
    }

    /** Throws {@link DecodingException}, and changes nothing, if the chunk fails its checksum. */
    @Override
    public void writeChunk(byte[] chunk, Runnable onWritten) {
        ByteReader body = chunk.length == 0
                ? new ByteReader(chunk)
                : Envelope.open(chunk, "snapshot chunk", SnapshotSource.CHUNK_VERSION);
        if (body == null) {
            throw new DecodingException("a snapshot chunk of shard=" + shard + " fails its checksum");
        }
        rows.submitTask(rows.context.environment().maintenanceExecutor(), () -> writeRows(body), _ -> {
            if (!isAborted) {
                onWritten.run();
            }
        });
    }

    /** {@code body} advances only past rows that were written, so a retry after a full disk continues there. */
    private int writeRows(ByteReader body) {
        ByteWriter row = new ByteWriter(256)
                .writeRaw(EngineLayout.createPrefix(shard, generation), 0, EngineLayout.PREFIX_BYTES);
        ByteReader reader =
                new ByteReader(body.getArray()).wrap(body.getArray(), body.getPosition(), body.getRemaining());
        LongArrayList hashes = new LongArrayList();
        try {
            while (reader.hasRemaining() && !isAborted) {
                int rowKeyLength = reader.readVarint();
                row.truncate(EngineLayout.PREFIX_BYTES)
                        .writeRaw(reader.getArray(), reader.skip(rowKeyLength), rowKeyLength);
                int keyLength = row.getLength();
                int valueLength = reader.readVarint();
                row.writeRaw(reader.getArray(), reader.skip(valueLength), valueLength);
                writer.addRow(row.getArray(), 0, keyLength, valueLength);
                hashes.addLong(rows.filter.getHasher().hashEngineKey(row.getArray(), 0, keyLength));
                body.skip(body.getRemaining() - reader.getRemaining());
            }
        } finally {
            rows.filter.addKeys(hashes.toLongArray(), hashes.size());
        }
        rows.context.faults().reachFaultPoint("storage.chunkWritten");
        return hashes.size();
    }

    @Override
    public void commit(Runnable onInstalled) {
        isCommitted = true;
        // A checkpoint that starts from now on lacks this shard's saved state, so it must wait for the install.
        TaskBarrier.Epoch epoch = rows.barrier.startTask();
        Runnable onDurable = () -> rows.loopExecutor.execute(() -> {
            store.switchGeneration(generation);
            onInstalled.run();
            epoch.finishTask();
        });
        rows.context
                .monitor()
                .submitTask(
                        rows.context.environment().maintenanceExecutor(),
                        () -> committer.commitInstall(
                                new InstallCommitter.Install(shard, generation, writer.finishFile(), onDurable)));
    }

    @Override
    public void abort() {
        if (!isCommitted && !isAborted) {
            isAborted = true;
            rows.context.environment().maintenanceExecutor().execute(writer::discardFile);
        }
    }
}
