package wold.storage;

import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.Objects;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.crypto.RecordCipher;
import wold.node.process.Listener;
import wold.runtime.Invariants;
import wold.runtime.LoopContext;
import wold.runtime.LoopStorage;
import wold.runtime.OffHeapBlock;
import wold.runtime.ScratchFile;
import wold.runtime.ShardStore;
import wold.runtime.StorageException;
import wold.runtime.SyncHistory;
import wold.storage.buffer.WriteBuffer;
import wold.storage.checkpoint.Checkpointer;
import wold.storage.checkpoint.InstallCommitter;
import wold.storage.checkpoint.RecoveredDisk;
import wold.storage.environment.StallDetectingDisk;
import wold.storage.format.EngineLayout;

/** One loop's log batches and stores. A record is its length (four bytes), its shard (a varint) and its body. */
public final class StorageLoop implements LoopStorage, Checkpointer.Loop {
    private static final int INITIAL_BATCH_BYTES = 256;
    private static final int MAX_POOLED_BATCH_BYTES = 1 << 20;
    private static final int MAX_HEAP_REWRITE_BATCHES = 64;
    private static final int MAX_POOLED_BATCH_COUNT = 32;

    private final LoopContext loop;
    private final RecoveredDisk disk;
    private final Checkpointer checkpointer;
    private final InstallCommitter committer;
    private final StallDetectingDisk stallDetector;
    private final LoopRows rows;
    private final RowLoader loader;
    final DiskScratchFile scratchFile;
    private final Int2ObjectHashMap<CachedShardStore> stores = new Int2ObjectHashMap<>();
    private final ArrayDeque<ByteWriter> pooledBatches = new ArrayDeque<>();
    private final SyncHistory syncHistory = new SyncHistory();
    private ByteWriter openBatch = new ByteWriter(INITIAL_BATCH_BYTES);
    private long openBatchNumber = 1;
    private int recordOffset;
    private long unsyncedBytes;
    private boolean isRewritingLog;
    private @Nullable Listener listener;
    private @Nullable WriteBuffer frozenBuffer;

    StorageLoop(
            LoopContext loop,
            RecoveredDisk disk,
            Checkpointer checkpointer,
            InstallCommitter committer,
            StallDetectingDisk stallDetector,
            LoopRows rows) {
        this.stallDetector = stallDetector;
        this.loop = loop;
        this.disk = disk;
        this.checkpointer = checkpointer;
        this.committer = committer;
        this.rows = rows;
        this.scratchFile = new DiskScratchFile(rows.context, loop);
        this.loader = new RowLoader(rows, loop.clock());
    }

    public LoopRows getRows() {
        return rows;
    }

    @Override
    public void start(Listener newListener) {
        listener = newListener;
        ByteReader record = new ByteReader(new byte[0]);
        try {
            disk.recoveredLog().replayFrames(frame -> {
                while (frame.hasRemaining()) {
                    int length = frame.readInt();
                    int shard = record.wrap(frame.getArray(), frame.skip(length), length)
                            .readVarint();
                    if (shard % loop.loopCount() == loop.loopIndex()) {
                        newListener.replayRecord(shard, record);
                    }
                }
            });
        } catch (StorageException e) {
            throw rows.context.monitor().recordFailure(e);
        }
        checkpointer.onLoopStarted(this, loop.loopCount());
    }

    @Override
    public long getDiskIdentity() {
        return disk.log().getDiskIdentity();
    }

    @Override
    public ByteWriter beginRecord(int shard) {
        recordOffset = openBatch.getLength();
        return openBatch.writeInt(0).writeVarint(shard);
    }

    @Override
    public long endRecord() {
        openBatch.overwriteInt(recordOffset, openBatch.getLength() - recordOffset - Integer.BYTES);
        long batchNumber = openBatchNumber;
        if (isRewritingLog && openBatch.getLength() >= rows.context.settings().getRewriteBatchBytes()) {
            submitRewrittenBatch();
            openBatch.truncate(0);
        }
        return batchNumber;
    }

    /** After a restart the rewritten log can exceed the heap. */
    private void submitRewrittenBatch() {
        int byteCount = openBatch.getLength();
        if (unsyncedBytes
                < (long) MAX_HEAP_REWRITE_BATCHES * rows.context.settings().getRewriteBatchBytes()) {
            submitBatch(new ByteWriter(byteCount).writeRaw(openBatch.getArray(), 0, byteCount));
            return;
        }
        long batchNumber = openBatchNumber++;
        unsyncedBytes += byteCount;
        disk.log()
                .appendBlock(
                        new OffHeapBlock(openBatch.getArray(), 0, byteCount),
                        _ -> loop.executor().execute(() -> {
                            unsyncedBytes -= byteCount;
                            Objects.requireNonNull(listener).onSynced(batchNumber);
                        }));
    }

    @Override
    public void flush() {
        if (openBatch.getLength() == 0) {
            return;
        }
        submitBatch(openBatch);
        openBatch = pooledBatches.isEmpty() ? new ByteWriter(INITIAL_BATCH_BYTES) : pooledBatches.pop();
    }

    private void submitBatch(ByteWriter batch) {
        long batchNumber = openBatchNumber++;
        long submitNanos = loop.clock().getNanos();
        unsyncedBytes += batch.getLength();
        disk.log()
                .appendBatch(batch, _ -> loop.executor().execute(() -> onBatchSynced(batch, batchNumber, submitNanos)));
    }

    private void onBatchSynced(ByteWriter batch, long batchNumber, long submitNanos) {
        syncHistory.recordSync(submitNanos, loop.clock().getNanos());
        unsyncedBytes -= batch.getLength();
        // The size limit falls as the pool fills, which keeps the whole pool below 12 MB.
        if (pooledBatches.size() < MAX_POOLED_BATCH_COUNT
                && batch.getArray().length <= MAX_POOLED_BATCH_BYTES / (1 + pooledBatches.size() / 4)) {
            pooledBatches.push(batch.truncate(0));
        }
        Objects.requireNonNull(listener).onSynced(batchNumber);
    }

    @Override
    public SyncHistory getSyncHistory() {
        return syncHistory;
    }

    @Override
    public ShardStore getStore(int shard) {
        if (shard < 0 || shard > EngineLayout.MAX_SHARD || shard % loop.loopCount() != loop.loopIndex()) {
            throw Invariants.createViolation("loopIndex=%d does not own shard=%d", loop.loopIndex(), shard);
        }
        return stores.computeIfAbsent(shard, _ -> {
            var store = new CachedShardStore(
                    rows, loader, committer, shard, disk.liveStoreVersions().getOrDefault(shard, 0));
            rows.preloader.addStore(store);
            return store;
        });
    }

    @Override
    public RecordCipher getCipher() {
        return rows.context.getCipher();
    }

    @Override
    public ScratchFile getScratchFile() {
        return scratchFile;
    }

    @Override
    public Pressure getPressure() {
        return checkpointer.getPressure();
    }

    @Override
    public long getReserveBytes() {
        return rows.context.settings().reserveBytes();
    }

    @Override
    public boolean isCheckpointUrgent() {
        return checkpointer.isUrgent();
    }

    @Override
    public int getReservePercent() {
        return checkpointer.getReservePercent();
    }

    @Override
    public boolean isLogSpaceLow() {
        return LoopStorage.super.isLogSpaceLow() && !disk.segments().hasSpare();
    }

    @Override
    public long getUnsyncedBytes() {
        return unsyncedBytes;
    }

    @Override
    public MemorySegment allocateMemory(int byteCount) {
        rows.memoryBudget.addLedgerBytes(byteCount);
        MemorySegment memory = rows.context.environment().allocator().apply(byteCount);
        // The allocator of a simulated node uses the heap.
        return memory.isNative() ? memory : LoopStorage.super.allocateMemory(byteCount);
    }

    @Override
    public long getStallNanos() {
        return stallDetector.getStallNanos();
    }

    @Override
    public boolean canAcceptEntries() {
        return checkpointer.canAcceptEntries();
    }

    @Override
    public long getLoadDelayNanos() {
        return loader.getDelayNanos();
    }

    /** Any thread may call it. */
    void requestPurge() {
        loop.executor().execute(() -> Objects.requireNonNull(listener).preparePurge());
    }

    @Override
    public void requestFreeze() {
        loop.executor().execute(() -> {
            isRewritingLog = true;
            Objects.requireNonNull(listener).prepareCheckpoint();
            isRewritingLog = false;
            flush();
            WriteBuffer buffer = rows.freezeBuffer();
            frozenBuffer = buffer;
            stores.values().forEach(CachedShardStore::freezeBuffer);
            rows.barrier.runAfterEarlierTasks(() -> checkpointer.onBufferFrozen(buffer));
        });
    }

    @Override
    public void requestRelease() {
        loop.executor().execute(() -> {
            WriteBuffer buffer = Objects.requireNonNull(frozenBuffer);
            frozenBuffer = null;
            stores.values().forEach(CachedShardStore::dropFrozenBuffer);
            rows.barrier.runAfterEarlierTasks(() -> {
                buffer.releasePages();
                checkpointer.onBufferReleased();
            });
        });
    }
}
