package wold.storage;

import java.util.List;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.codec.DecodingException;
import wold.runtime.Invariants;
import wold.runtime.LoopStorage;
import wold.runtime.ShardStore;
import wold.runtime.StorageException;
import wold.storage.checkpoint.InstallCommitter;
import wold.storage.engine.SnapshotDelta;
import wold.storage.engine.SnapshotFileWriter;
import wold.storage.environment.TaskBarrier;
import wold.storage.format.EngineLayout;
import wold.storage.format.Envelope;

/**
 * Writes a snapshot's chunks into sorted files, under a store version that is not live yet. If a second copy of the shard would not fit, it
 * writes only a {@link SnapshotDelta}, under the live version. One manifest makes either visible, and the store is unchanged until then.
 */
final class SnapshotInstall implements ShardStore.SnapshotWriter {
    private static final int SPACE_CHECK_BYTES = 64 << 10;

    /** The store at the start of the install. {@code isCheckpointed} says that no write buffer has any of its rows. */
    record Base(int storeVersion, long rowBytes, boolean isCheckpointed, long changeCount) {}

    private final LoopRows rows;
    private final InstallCommitter committer;
    private final CachedShardStore store;
    private final int shard;
    private final int newStoreVersion;
    private final Base base;

    /** The maintenance executor sets it at the first chunk. */
    private volatile @Nullable SnapshotDelta delta;

    private boolean hasSelectedMode;
    private long deltaBytes;
    private long checkedDeltaBytes;

    /** Only the maintenance executor uses it. */
    private final SnapshotFileWriter writer;

    /** The key and the received part of the value of the next row, or empty. Only the maintenance executor uses it. */
    private ByteWriter row = new ByteWriter(256);

    private int keyLength;
    private int valueLength;

    private long receivedBytes;
    private boolean isWriting;
    private boolean isCommitted;
    private volatile boolean isAborted;
    private volatile boolean isRequired;

    SnapshotInstall(
            LoopRows rows,
            InstallCommitter committer,
            CachedShardStore store,
            int shard,
            int newStoreVersion,
            Base base) {
        this.rows = rows;
        this.committer = committer;
        this.store = store;
        this.shard = shard;
        this.newStoreVersion = newStoreVersion;
        this.base = base;
        this.writer = new SnapshotFileWriter(
                rows.engine.getDirectory(), rows.context.settings().maxSegmentBytes());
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
        isWriting = true;
        receivedBytes += chunk.length;
        long snapshotBytes = receivedBytes;
        // It bypasses the task barrier, because a chunk that waits for space must not delay the checkpoint that frees
        // some.
        rows.context.monitor().submitTask(rows.context.environment().maintenanceExecutor(), () -> {
            writeRows(body, snapshotBytes);
            rows.loopExecutor.execute(() -> {
                isWriting = false;
                if (!isAborted) {
                    onWritten.run();
                }
            });
        });
    }

    @Override
    public void markRequired() {
        isRequired = true;
    }

    /** A retry after a full disk continues with {@link #row} and the remainder of {@code body}. */
    private void writeRows(ByteReader body, long snapshotBytes) {
        if (isAborted) {
            return;
        }
        if (!hasSelectedMode) {
            selectMode();
        }
        SnapshotDelta currentDelta = delta;
        if (currentDelta == null && body.hasRemaining()) {
            checkFreeSpace(snapshotBytes);
        }
        LongArrayList hashes = new LongArrayList();
        try {
            while ((row.getLength() > 0 || body.hasRemaining()) && readRow(body)) {
                if (isRowNeeded(currentDelta) && !writer.addRow(row.getArray(), keyLength, valueLength)) {
                    hashes.addLong(rows.filter.getHasher().hashEngineKey(row.getArray(), 0, keyLength));
                }
                row.truncate(0);
            }
        } finally {
            if (currentDelta != null) {
                currentDelta.closeCursor();
            }
            rows.filter.addKeys(hashes.toLongArray(), hashes.size());
        }
        rows.context.faults().reachFaultPoint("storage.chunkWritten");
    }

    private boolean isRowNeeded(@Nullable SnapshotDelta currentDelta) {
        if (currentDelta == null) {
            return true;
        }
        if (currentDelta.containsRow(row.getArray(), keyLength, valueLength)) {
            return false;
        }
        reserveDeltaBytes(keyLength + valueLength);
        return true;
    }

    /** Until a snapshot has lacked space, assumes that it is as large as {@code base.rowBytes}, which omits series rows. */
    private void selectMode() {
        long freeBytes = rows.context.environment().disk().getFreeBytes();
        hasSelectedMode = true;
        boolean lacksSpace = store.hasSnapshotLackedSpace
                || (base.rowBytes > 0 && !hasSpace(freeBytes - base.rowBytes, base.rowBytes));
        if (lacksSpace && base.isCheckpointed && !store.hasDeltaStalled) {
            delta = new SnapshotDelta(
                    rows.engine, EngineLayout.createPrefix(shard, base.storeVersion), writer, this::reserveDeltaBytes);
        }
    }

    private void reserveDeltaBytes(long byteCount) {
        if (deltaBytes + byteCount > checkedDeltaBytes) {
            checkFreeSpace(deltaBytes + byteCount);
            checkedDeltaBytes = deltaBytes + byteCount + Math.min(deltaBytes, SPACE_CHECK_BYTES);
        }
        deltaBytes += byteCount;
    }

    private int getStoreVersion() {
        return delta == null ? newStoreVersion : base.storeVersion;
    }

    private void checkFreeSpace(long snapshotBytes) {
        long freeBytes = rows.context.environment().disk().getFreeBytes();
        if (!hasSpace(freeBytes, snapshotBytes)) {
            store.hasSnapshotLackedSpace = true;
            throw new StorageException(
                    StorageException.Kind.FULL,
                    "a snapshot of shard=" + shard + " waits, because freeBytes=" + freeBytes
                            + " is below half of the reserve");
        }
    }

    /**
     * Below half of the reserve, a snapshot may take half of the space above {@link LoopStorage#MIN_RESERVE_PERCENT}, which
     * remains for the log and for compactions. One that frees more than it takes may use that space too, and one that a
     * quorum needs most of it.
     */
    private boolean hasSpace(long freeBytes, long snapshotBytes) {
        long reserveBytes = rows.context.settings().reserveBytes();
        int minReservePercent = isRequired ? LoopStorage.CHECKPOINT_RESERVE_PERCENT : LoopStorage.MIN_RESERVE_PERCENT;
        long minFreeBytes =
                delta == null && snapshotBytes < base.rowBytes / 2 ? 0 : reserveBytes * minReservePercent / 100;
        return freeBytes >= reserveBytes * LoopStorage.LOW_RESERVE_PERCENT / 100
                || snapshotBytes <= freeBytes - minFreeBytes;
    }

    /** Moves the bytes of {@link #row} out of {@code body}, and returns whether the row is complete. */
    private boolean readRow(ByteReader body) {
        if (row.getLength() == 0) {
            int rowKeyLength = body.readVarint();
            int keyOffset = body.skip(rowKeyLength);
            keyLength = EngineLayout.PREFIX_BYTES + rowKeyLength;
            valueLength = body.readVarint();
            if (row.getArray().length < keyLength + valueLength) {
                row = new ByteWriter(keyLength + valueLength);
            }
            row.writeRaw(EngineLayout.createPrefix(shard, getStoreVersion()), 0, EngineLayout.PREFIX_BYTES)
                    .writeRaw(body.getArray(), keyOffset, rowKeyLength);
        }
        int missingBytes = keyLength + valueLength - row.getLength();
        int byteCount = Math.min(missingBytes, body.getRemaining());
        row.writeRaw(body.getArray(), body.skip(byteCount), byteCount);
        return byteCount == missingBytes;
    }

    @Override
    public boolean canCommit() {
        return delta == null || store.getChangeCount() == base.changeCount;
    }

    @Override
    public void commit(Runnable onInstalled) {
        if (!canCommit()) {
            throw Invariants.createViolation("shard=%d was written during the install of a delta", shard);
        }
        isCommitted = true;
        int storeVersion = getStoreVersion();
        SnapshotDelta currentDelta = delta;
        // A checkpoint that starts from now on lacks this shard's saved state, so it must wait for the install.
        TaskBarrier.Epoch epoch = rows.barrier.startTask();
        Runnable onDurable = () -> rows.loopExecutor.execute(() -> {
            store.switchStoreVersion(storeVersion);
            onInstalled.run();
            epoch.finishTask();
        });
        rows.context
                .monitor()
                .submitTask(
                        rows.context.environment().maintenanceExecutor(),
                        () -> committer.commitInstall(new InstallCommitter.Install(
                                shard,
                                storeVersion,
                                writer.finishFiles(),
                                currentDelta == null ? List.of() : currentDelta.listDeletedRanges(),
                                onDurable)));
    }

    @Override
    public void abort() {
        if (!isCommitted && !isAborted) {
            isAborted = true;
            if (isWriting) {
                store.hasDeltaStalled = delta != null;
            }
            rows.context.environment().maintenanceExecutor().execute(writer::discardFiles);
        }
    }
}
