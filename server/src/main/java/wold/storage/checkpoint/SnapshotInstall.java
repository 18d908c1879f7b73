package wold.storage.checkpoint;

import java.util.stream.LongStream;
import wold.runtime.ByteReader;
import wold.runtime.DecodingException;
import wold.runtime.ShardStore;
import wold.storage.CachedShardStore;
import wold.storage.LoopRows;
import wold.storage.environment.TaskBarrier;
import wold.storage.format.EngineLayout;
import wold.storage.format.Envelope;

/** Writes a snapshot's chunks into a generation that is not live yet. */
public final class SnapshotInstall implements ShardStore.SnapshotWriter {
    private final LoopRows rows;
    private final InstallCommitter committer;
    private final CachedShardStore store;
    private final int shard;
    private final int generation;
    private boolean isCommitted;
    private boolean isAborted;

    public SnapshotInstall(
            LoopRows rows, InstallCommitter committer, CachedShardStore store, int shard, int generation) {
        this.rows = rows;
        this.committer = committer;
        this.store = store;
        this.shard = shard;
        this.generation = generation;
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

    private int writeRows(ByteReader body) {
        EngineLayout.allocateGeneration(rows.engine, shard, generation);
        byte[] prefix = EngineLayout.createPrefix(shard, generation);
        // A retry after a full disk starts over, so the shared reader must not advance.
        ByteReader reader =
                new ByteReader(body.getArray()).wrap(body.getArray(), body.getPosition(), body.getRemaining());
        LongStream.Builder hashBuilder = LongStream.builder();
        while (reader.hasRemaining()) {
            byte[] key = EngineLayout.prependPrefix(prefix, reader.readBytes());
            rows.engine.put(key, reader.readBytes());
            hashBuilder.add(rows.filter.hashKey(key));
        }
        long[] hashes = hashBuilder.build().toArray();
        rows.filter.addKeys(hashes, hashes.length);
        rows.context.faults().reachFaultPoint("storage.chunkWritten");
        return hashes.length;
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
        committer.commitInstall(new InstallCommitter.Install(shard, store.getGeneration(), generation, onDurable));
    }

    @Override
    public void abort() {
        if (!isCommitted && !isAborted) {
            isAborted = true;
            store.discardGeneration(generation);
        }
    }
}
