package wold.storage.checkpoint;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import wold.runtime.LoopStorage.Pressure;
import wold.storage.buffer.PagePool;
import wold.storage.buffer.WriteBuffer;
import wold.storage.engine.StoreMetadata.Checkpoint;
import wold.storage.environment.DiskMonitor;
import wold.storage.environment.PacedTask;
import wold.storage.environment.StorageContext;
import wold.storage.environment.StorageSettings;
import wold.storage.wal.WriteAheadLog;

/** Decides when to checkpoint, and leads all loops through one checkpoint at a time. Any thread may call it. */
public final class Checkpointer {
    /** The steps of a checkpoint that run on each loop. */
    public interface Loop {
        /** Freezes the loop's write buffer. Any thread may call it. */
        void requestFreeze();

        /** Releases the pages of the frozen buffer. Any thread may call it, once that buffer is in the engine. */
        void requestRelease();
    }

    /** Writes wait at this share of the write buffers, or at this multiple of the log size that starts a checkpoint. */
    private static final int BACKLOG_PERCENT = 90;

    private static final int BACKLOG_LOG_FACTOR = 2;

    /** Above {@link #BACKLOG_LOG_FACTOR}, so that a leader's own writes wait before its log does. */
    private static final int PAUSE_LOG_FACTOR = 3;

    /** The share of the write buffers that starts a checkpoint. As much remains for the writes that arrive during it. */
    private static final int TRIGGER_PERCENT = BACKLOG_PERCENT / 2;

    /** From this {@link CheckpointPace#computeUtilization} on, a checkpoint runs without pauses. */
    private static final double URGENT_UTILIZATION = 0.5;

    /** Otherwise a step and the pause after it take this multiple of the step. */
    private static final int STEP_PERIOD_FACTOR = 2;

    /** A longer step has waited for the core or the disk, and earns no longer pause. */
    private static final long MAX_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    /** Compaction can free a deleted table or a replaced store version only after a checkpoint. */
    private static final long FULL_DISK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long BACKLOG_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    /** The first checkpoints run code that is not compiled yet, so they are small, each twice the one before. */
    private static final int SMALL_CHECKPOINT_COUNT = 5;

    /** After a restart, the log may grow by this factor beyond its usual size for a part of the checkpoint interval. */
    private static final double REPLAY_LOG_FACTOR = 1.5;

    private static final double MIN_REPLAY_LOG_GROWTH = 0.25;
    private static final int REPLAY_INTERVAL_DIVISOR = 6;

    private enum Phase {
        /** Some loop has yet to replay the log. */
        STARTING,
        IDLE,
        /** The loops freeze their buffers, and the log syncs the records that they wrote again. */
        FREEZING,
        WRITING,
        /** The loops return the frozen buffers' pages. */
        RELEASING
    }

    /** The log's byte count at a time. */
    private record LogPosition(long byteCount, long nanos) {}

    private final StorageContext context;
    private final RecoveredDisk disk;

    private final PagePool pool;
    private final List<Loop> loops = new ArrayList<>();
    private final List<WriteBuffer> frozenBuffers = new ArrayList<>();
    private final SplittableRandom random;
    /** Replicas log the same bytes. Varying the trigger keeps the sites from all checkpointing at once. */
    private double triggerFraction = 1;

    private final PacedTask writeTask;
    private volatile @Nullable CheckpointWriter writer;
    private volatile boolean isUrgent;
    private CheckpointPace pace;
    /** The written share of the running checkpoint, or 1 if none is being written. */
    private volatile double writtenShare = 1;

    private Phase phase = Phase.STARTING;
    private int reportedLoopCount;
    private long replaySequence;

    /** The log's byte count when the last checkpoint froze. */
    private long frozenLogBytes;

    /** The start of the latest checkpoint, of the last complete one, and of the one before that. */
    private LogPosition checkpointStart;

    private LogPosition replayStart;
    private LogPosition previousReplayStart;
    private long peakReplayBytes = Long.MAX_VALUE;

    private long lastCheckpointNanos;
    private long checkpointCount;
    private long requestedCheckpointCount;
    private long checkpointRowCount;
    private volatile Pressure pressure = Pressure.NONE;
    private volatile int reservePercent = 100;
    private volatile boolean canAcceptEntries = true;

    public Checkpointer(StorageContext context, RecoveredDisk disk, PagePool pool, long seed) {
        random = new SplittableRandom(seed);

        this.context = context;
        this.disk = disk;
        this.pool = pool;
        this.writeTask = new PacedTask(context, context.environment().checkpointExecutor(), this::runWriteStep);
        this.pace = createPace(0);
        this.frozenLogBytes = -disk.recoveredLog().totalBytes();
        checkpointStart = new LogPosition(0, context.clock().getNanos());
        replayStart = checkpointStart;
        previousReplayStart = checkpointStart;
    }

    public synchronized ReplaySize measureReplaySize() {
        long writtenBytes = disk.log().getProgress().writtenBytes();
        long recoveredBytes = checkpointCount == 0 ? disk.recoveredLog().totalBytes() : 0;
        double seconds = Math.max(1, (context.clock().getNanos() - previousReplayStart.nanos()) / 1e9);
        return new ReplaySize(
                recoveredBytes + writtenBytes - replayStart.byteCount(),
                (long) ((writtenBytes - previousReplayStart.byteCount()) / seconds),
                peakReplayBytes);
    }

    public Pressure getPressure() {
        return pressure;
    }

    public boolean isUrgent() {
        return isUrgent;
    }

    public int getReservePercent() {
        return reservePercent;
    }

    public boolean canAcceptEntries() {
        return canAcceptEntries;
    }

    public synchronized long getCheckpointCount() {
        return checkpointCount;
    }

    /** Runs checkpoints until {@link #getCheckpointCount} reaches {@code count}. */
    public synchronized void requestCheckpointCount(long count) {
        requestedCheckpointCount = Math.max(requestedCheckpointCount, count);
    }

    public synchronized long getCheckpointRowCount() {
        return checkpointRowCount;
    }

    public synchronized void onLoopStarted(Loop loop, int loopCount) {
        loops.add(loop);
        if (loops.size() == loopCount) {
            lastCheckpointNanos = context.clock().getNanos();
            phase = Phase.IDLE;
        }
    }

    /** Updates the pressure, and starts a checkpoint if one is due. {@code activeBuffer} is the calling loop's. */
    public synchronized void tick(WriteBuffer activeBuffer) {
        StorageSettings settings = context.settings();
        WriteAheadLog.Progress progress = disk.log().getProgress();
        long logBytes = progress.writtenBytes() - frozenLogBytes;
        long bufferBytes = pool.getUsedBytes();
        long bufferPercent = bufferBytes * 100 / settings.getWriteBufferBytes();
        double utilization = pace.computeUtilization(bufferBytes, logBytes, writtenShare);

        DiskMonitor monitor = context.monitor();
        long remainingBytes = monitor.getFreeBytes() - bufferBytes;
        reservePercent = Math.clamp((long) (100.0 * remainingBytes / settings.reserveBytes()), 0, 100);
        if (monitor.hasDelayedTask() || remainingBytes < settings.reserveBytes()) {
            pressure = Pressure.DISK_FULL;
        } else if (utilization >= 1) {
            pressure = Pressure.CHECKPOINT_BACKLOG;
        } else {
            pressure = Pressure.NONE;
        }
        if (phase == Phase.WRITING
                && (bufferPercent >= 100 || logBytes / PAUSE_LOG_FACTOR >= settings.checkpointLogBytes())) {
            // A follower cannot refuse entries, so withholding their acknowledgements is what bounds its memory and its
            // log.
            disk.log().setPaused(true);
        }
        // These phases wait for log syncs and snapshot installs, so they cannot pause the log.
        canAcceptEntries = bufferPercent < 100 || (phase != Phase.FREEZING && phase != Phase.RELEASING);

        long nowNanos = context.clock().getNanos();
        isUrgent = utilization >= URGENT_UTILIZATION;
        // On a full disk the checkpoint may need the space that a merge frees.
        disk.engine().setCheckpointUrgent(isUrgent && phase == Phase.WRITING && pressure != Pressure.DISK_FULL);
        writeTask.tick(nowNanos);
        boolean canFreeSpace = pressure == Pressure.DISK_FULL && activeBuffer.hasDeletions();
        boolean isIntervalOver = nowNanos - lastCheckpointNanos
                >= Math.min(
                        settings.checkpointIntervalNanos(), canFreeSpace ? FULL_DISK_INTERVAL_NANOS : Long.MAX_VALUE);
        if (phase == Phase.IDLE
                && (bufferPercent >= TRIGGER_PERCENT
                        || checkpointCount < requestedCheckpointCount
                        || logBytes >= computeLogTrigger(nowNanos)
                        || (isIntervalOver && (logBytes > 0 || !activeBuffer.isEmpty())))) {
            phase = Phase.FREEZING;
            triggerFraction = random.nextDouble(0.7, 1);
            replaySequence = progress.sequence();
            checkpointStart = new LogPosition(progress.writtenBytes(), nowNanos);
            loops.forEach(Loop::requestFreeze);
        }
    }

    private CheckpointPace createPace(long frozenBufferBytes) {
        StorageSettings settings = context.settings();
        return new CheckpointPace(frozenBufferBytes, settings.getWriteBufferBytes() * BACKLOG_PERCENT / 100, (long)
                ((double) settings.checkpointLogBytes() * BACKLOG_LOG_FACTOR));
    }

    private double computeLogTrigger(long nowNanos) {
        StorageSettings settings = context.settings();
        boolean isApplyingReplayedLog = checkpointCount == 0
                && disk.recoveredLog().totalBytes() >= settings.checkpointLogBytes() >> SMALL_CHECKPOINT_COUNT
                && nowNanos - lastCheckpointNanos < settings.checkpointIntervalNanos() / REPLAY_INTERVAL_DIVISOR;
        // A checkpoint would write all of the replayed log again for as long as it is not applied.
        return isApplyingReplayedLog
                ? Math.max(
                        REPLAY_LOG_FACTOR * settings.checkpointLogBytes(),
                        disk.recoveredLog().totalBytes() + MIN_REPLAY_LOG_GROWTH * settings.checkpointLogBytes())
                : triggerFraction
                        * (settings.checkpointLogBytes() >> Math.max(0, SMALL_CHECKPOINT_COUNT - checkpointCount));
    }

    public synchronized void onBufferFrozen(WriteBuffer buffer) {
        frozenBuffers.add(buffer);
        if (frozenBuffers.size() == loops.size()) {
            disk.log().requestSync(this::onRecordsSynced);
        }
    }

    private synchronized void onRecordsSynced(long requiredSequence) {
        phase = Phase.WRITING;
        pace = createPace(pool.getUsedBytes());
        writtenShare = 0;
        frozenLogBytes = disk.log().getProgress().writtenBytes();
        List<WriteBuffer> buffers = List.copyOf(frozenBuffers);
        frozenBuffers.clear();
        Checkpoint checkpoint = new Checkpoint(replaySequence, requiredSequence);
        writer = new CheckpointWriter(disk.engine(), buffers, checkpoint);
        writeTask.requestRun();
        context.faults().reachFaultPoint("storage.checkpointFrozen");
    }

    private long runWriteStep() {
        if (disk.engine().hasCompactionBacklog()) {
            return BACKLOG_POLL_NANOS;
        }
        long startNanos = context.clock().getNanos();
        CheckpointWriter currentWriter = Objects.requireNonNull(writer);
        if (!currentWriter.runStep()) {
            writtenShare = currentWriter.getWrittenShare();
            return isUrgent
                    ? 0
                    : STEP_PERIOD_FACTOR
                            * Math.min(MAX_STEP_NANOS, context.clock().getNanos() - startNanos);
        }
        writer = null;
        context.faults().reachFaultPoint("storage.checkpointCommitted");
        disk.segments().recycleBefore(disk.engine().getMetadata().checkpoint().replaySequence());
        synchronized (this) {
            phase = Phase.RELEASING;
            pace = createPace(0);
            writtenShare = 1;
            checkpointCount++;
            previousReplayStart = replayStart;
            replayStart = checkpointStart;
            // A replay spans the bytes that are logged during two checkpoints.
            peakReplayBytes = context.settings().checkpointLogBytes()
                    + 2 * (disk.log().getProgress().writtenBytes() - checkpointStart.byteCount());
            checkpointRowCount += currentWriter.getRowCount();
            disk.log().setPaused(false);
            loops.forEach(Loop::requestRelease);
        }
        return PacedTask.FINISHED;
    }

    public synchronized void onBufferReleased() {
        if (++reportedLoopCount == loops.size()) {
            reportedLoopCount = 0;
            lastCheckpointNanos = context.clock().getNanos();
            phase = Phase.IDLE;
        }
    }
}
