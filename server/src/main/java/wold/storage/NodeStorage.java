package wold.storage;

import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import wold.crypto.RecordCipher;
import wold.runtime.Disk;
import wold.runtime.DiskTrust;
import wold.runtime.LoopContext;
import wold.runtime.LoopStorage;
import wold.storage.buffer.PagePool;
import wold.storage.cache.KeyFilter;
import wold.storage.cache.KeyFilterStore;
import wold.storage.checkpoint.Checkpointer;
import wold.storage.checkpoint.InstallCommitter;
import wold.storage.checkpoint.RecoveredDisk;
import wold.storage.engine.SeriesFiles;
import wold.storage.environment.DiskMonitor;
import wold.storage.environment.Keyring;
import wold.storage.environment.StallDetectingDisk;
import wold.storage.environment.StorageContext;
import wold.storage.environment.StorageEnvironment;
import wold.storage.environment.StorageSettings;
import wold.storage.wal.WriteAheadLog;

/** One node's write-ahead log and item store. It starts no threads; see {@link StorageEnvironment}. */
public final class NodeStorage implements AutoCloseable {
    private static final long DISK_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final StorageContext context;
    private final RecoveredDisk disk;
    private final StallDetectingDisk stallDetector;

    private final PagePool pool;
    private final MemoryBudget memoryBudget;
    private final KeyFilterStore filterStore;
    private final Checkpointer checkpointer;
    private final InstallCommitter committer;
    private final List<StorageLoop> loops;
    private final KeyRotation keyRotation;
    private final AtomicBoolean isPolling = new AtomicBoolean();
    private final AtomicBoolean isCreatingSpare = new AtomicBoolean();
    private final AtomicBoolean isDeletingSpare = new AtomicBoolean();
    private final AtomicBoolean isFillingReserve = new AtomicBoolean();
    private final AtomicInteger startedLoopCount = new AtomicInteger();
    private long nextPollNanos;

    private NodeStorage(
            StorageContext context,
            RecoveredDisk disk,
            StallDetectingDisk stallDetector,
            List<LoopContext> loopContexts) {
        this.stallDetector = stallDetector;
        this.context = context;
        this.disk = disk;
        this.pool = new PagePool(
                context.environment().allocator(), context.settings().getWriteBufferBytes());
        this.memoryBudget = new MemoryBudget(context.environment(), context.settings(), pool, loopContexts.size());
        KeyFilter filter = new KeyFilter(context, disk.engine().getMetadata().lineage());
        this.checkpointer = new Checkpointer(
                context, disk, pool, loopContexts.getFirst().random().nextLong());
        this.committer = new InstallCommitter(context, disk);
        var snapshotBudget = new SnapshotBudget(context.settings().getWriteBufferBytes());
        this.loops = loopContexts.stream()
                .map(loop -> new StorageLoop(
                        loop,
                        disk,
                        checkpointer,
                        committer,
                        stallDetector,
                        new LoopRows(context, loop, disk.engine(), filter, pool, memoryBudget, snapshotBudget)))
                .toList();
        this.keyRotation = new KeyRotation(context, disk, checkpointer, loops);
        this.filterStore = new KeyFilterStore(context, disk.engine(), filter);
    }

    /**
     * Verifies the disk and settles its identity. Blocks, and is called before the loops run. The result owns
     * {@code environment}.
     *
     * @throws IllegalStateException if the disk belongs to another node or cluster, has another format version or master key, or
     *     holds more log than a lowered memory setting can replay
     */
    public static NodeStorage open(
            StorageEnvironment environment, StorageSettings settings, String clusterId, List<LoopContext> loops) {
        LoopContext first = loops.getFirst();
        StallDetectingDisk stallDetector = new StallDetectingDisk(environment.disk());
        StorageContext context = new StorageContext(
                environment.withDisk(stallDetector),
                settings,
                first.clock(),
                first.faults(),
                new DiskMonitor(stallDetector),
                new Keyring(stallDetector, environment.encryption(), first.faults()));
        try {
            return new NodeStorage(context, RecoveredDisk.open(context, clusterId, first), stallDetector, loops);
        } catch (RuntimeException e) {
            environment.shutdown().run();
            environment.disk().close();
            throw e;
        }
    }

    public Disk getDisk() {
        return stallDetector;
    }

    public RecordCipher getCipher() {
        return context.getCipher();
    }

    public SeriesFiles getSeries() {
        return disk.engine().getSeries();
    }

    public KeyRotation getKeyRotation() {
        return keyRotation;
    }

    public DiskTrust getDiskTrust() {
        return disk.trust();
    }

    /**
     * Each loop calls it once its replicas have written {@link #getDiskTrust} to the log. Until those records are durable,
     * a restart reports {@link DiskTrust#ROLLED_BACK} again.
     */
    public void recordReplicasStarted(int loopIndex) {
        if (disk.trust() != DiskTrust.ROLLED_BACK) {
            return;
        }
        loops.get(loopIndex).flush();
        if (startedLoopCount.incrementAndGet() == loops.size()) {
            disk.log().clearRollback();
        }
    }

    /** Starts to write the formats of cluster version 6, which an earlier release cannot read. Any thread may call it. */
    public void activateVersion6() {
        disk.log().enableStamps();
    }

    public LoopStorage getLoopStorage(int loopIndex) {
        return loops.get(loopIndex);
    }

    /** Each loop calls it every few milliseconds. */
    public void tick(int loopIndex) {
        checkpointer.tick(loops.get(loopIndex).getRows().getActiveBuffer());
        loops.get(loopIndex).getRows().preloader.tick();
        memoryBudget.resizeCache(loopIndex);
        if (loopIndex != 0) {
            return;
        }
        if (!disk.segments().hasSpare() && checkpointer.getPressure() != LoopStorage.Pressure.DISK_FULL) {
            submitExclusiveTask(isCreatingSpare, context.environment().maintenanceExecutor(), this::createSpare);
        }
        if (pool.lacksReserve()) {
            submitExclusiveTask(isFillingReserve, context.environment().readExecutor(), pool::fillReserve);
        }
        long nowNanos = context.clock().getNanos();
        disk.engine().tick(nowNanos);
        filterStore.tick(nowNanos);
        keyRotation.tick(nowNanos);
        if (nowNanos >= nextPollNanos) {
            nextPollNanos = nowNanos + DISK_POLL_INTERVAL_NANOS;
            keyRotation.startIfDue();
            stallDetector.pollOperations(DISK_POLL_INTERVAL_NANOS);
            submitExclusiveTask(isPolling, context.environment().maintenanceExecutor(), context.monitor()::pollDisk);
            if (checkpointer.getReservePercent() < LoopStorage.LOW_RESERVE_PERCENT) {
                submitExclusiveTask(
                        isDeletingSpare,
                        context.environment().maintenanceExecutor(),
                        disk.segments()::deleteSurplusSpare);
            }
            memoryBudget.pollWrites();
        }
    }

    private void createSpare() {
        // After a full disk, a checkpoint may have recycled a segment meanwhile.
        if (!disk.segments().hasSpare()) {
            disk.segments().createSpare();
        }
    }

    private void submitExclusiveTask(AtomicBoolean isSubmitted, Executor executor, Runnable task) {
        if (isSubmitted.compareAndSet(false, true)) {
            context.monitor().submitTask(executor, () -> {
                task.run();
                isSubmitted.set(false);
            });
        }
    }

    /** Any thread may call it. */
    public StorageStatistics getStatistics() {
        WriteAheadLog.Progress progress = disk.log().getProgress();
        return new StorageStatistics(
                progress.syncCount(),
                progress.syncNanos(),
                progress.writtenBytes(),
                checkpointer.getCheckpointCount(),
                checkpointer.getCheckpointRowCount(),
                committer.getInstallCount() - disk.installCount(),
                loops.stream().mapToLong(loop -> loop.getRows().memoryReadCount).sum(),
                loops.stream().mapToLong(loop -> loop.getRows().diskReadCount).sum(),
                pool.getUsedBytes(),
                context.monitor().getFreeBytes(),
                stallDetector.getStallNanos(),
                keyRotation.getPurgeWallMillis(),
                getSeries().getFileBytes(),
                checkpointer.measureReplaySize());
    }

    /** Called after the loops have stopped. Writes nothing, so the next start is the same as after a crash. */
    @Override
    public void close() {
        context.environment().shutdown().run();
        loops.forEach(loop -> loop.scratchFile.closeFile());
        disk.segments().close();
        disk.engine().close();
        context.environment().disk().close();
    }
}
