package wold.storage.wal;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wold.codec.ByteWriter;
import wold.runtime.OffHeapBlock;
import wold.storage.environment.StorageContext;
import wold.storage.format.FrameHeader;

/** Commits the batches of all loops in groups, in the order of their arrival. Any thread may call it. */
public final class WriteAheadLog {
    private static final Logger LOG = LoggerFactory.getLogger(WriteAheadLog.class);
    private static final long SLOW_SYNC_NANOS = 50_000_000;

    private final StorageContext context;
    private final FrameWriter frameWriter;
    private final ArrayDeque<Batch> queue = new ArrayDeque<>();
    private boolean isRunning;
    private boolean isPaused;
    private long installCount;
    private Progress progress;

    /** The group being written, which outlives an attempt that finds the disk full. Only the log task uses it. */
    private final List<Batch> group = new ArrayList<>();

    private long groupInstallCount;

    private record Batch(int byteCount, Supplier<ByteWriter> records, LongConsumer onSynced) {}

    /** The last synced frame, and totals since the node started. */
    public record Progress(long sequence, long writtenBytes, long syncCount, long syncNanos) {}

    public WriteAheadLog(StorageContext context, FrameWriter frameWriter, long lastSequence, long installCount) {
        this.context = context;
        this.frameWriter = frameWriter;
        this.installCount = installCount;
        this.progress = new Progress(lastSequence, 0, 0, 0);
    }

    public long getDiskIdentity() {
        return frameWriter.getDiskIdentity();
    }

    /** Makes one sync enough for most frames. Needs cluster version 6. */
    public void enableStamps() {
        frameWriter.enableStamps();
    }

    public synchronized Progress getProgress() {
        return progress;
    }

    /** {@code onSynced} runs on the log executor and receives the sequence of the frame that holds {@code records}. */
    public void appendBatch(ByteWriter records, LongConsumer onSynced) {
        queueBatch(new Batch(records.getLength(), () -> records, onSynced));
    }

    /** Like {@link #appendBatch}, for records that return to the heap only while their frame is written. */
    public void appendBlock(OffHeapBlock records, LongConsumer onSynced) {
        queueBatch(new Batch(
                records.getLength(),
                () -> {
                    byte[] bytes = new byte[records.getLength()];
                    records.copyBytes(0, bytes, 0, bytes.length);
                    return new ByteWriter(bytes.length).writeRaw(bytes, 0, bytes.length);
                },
                onSynced.andThen(_ -> records.release())));
    }

    private void queueBatch(Batch batch) {
        synchronized (this) {
            queue.add(batch);
        }
        startIfIdle();
    }

    /** Writes a frame after all earlier batches. */
    public void requestSync(LongConsumer onSynced) {
        appendBatch(new ByteWriter(0), onSynced);
    }

    /** Ends {@link FrameWriter#recordRollback} once all earlier batches are durable. */
    public void clearRollback() {
        requestSync(_ -> frameWriter.clearRollback());
    }

    /** Makes the log prove that the store has synced {@code newInstallCount} installs. */
    public void recordInstalls(long newInstallCount, Runnable onSynced) {
        synchronized (this) {
            installCount = newInstallCount;
        }
        requestSync(_ -> onSynced.run());
    }

    /** While paused nothing is acknowledged, which makes leaders stop sending. */
    public void setPaused(boolean newIsPaused) {
        synchronized (this) {
            isPaused = newIsPaused;
        }
        startIfIdle();
    }

    private void startIfIdle() {
        synchronized (this) {
            if (isRunning || isPaused || queue.isEmpty()) {
                return;
            }
            isRunning = true;
        }
        scheduleGroup();
    }

    private void scheduleGroup() {
        context.monitor().submitTask(context.environment().logExecutor(), this::commitGroup);
    }

    private void commitGroup() {
        if (group.isEmpty() && !collectGroup()) {
            return;
        }
        List<ByteWriter> records = new ArrayList<>(group.size());
        for (Batch batch : group) {
            records.add(batch.records().get());
        }
        long startNanos = context.clock().getNanos();
        FrameHeader header = frameWriter.writeFrame(records, groupInstallCount);
        long elapsedNanos = context.clock().getNanos() - startNanos;
        synchronized (this) {
            progress = new Progress(
                    header.sequence(),
                    progress.writtenBytes() + header.frameBytes(),
                    progress.syncCount() + 1,
                    progress.syncNanos() + elapsedNanos);
        }
        if (elapsedNanos > SLOW_SYNC_NANOS) {
            LOG.warn("a log sync of {} bytes took {} ms", header.frameBytes(), elapsedNanos / 1_000_000);
        }
        for (Batch batch : group) {
            batch.onSynced().accept(header.sequence());
        }
        group.clear();
        // Even with an empty queue: under load the next batches then arrive without waking this executor.
        scheduleGroup();
    }

    private synchronized boolean collectGroup() {
        for (int bytes = 0;
                !isPaused && !queue.isEmpty() && bytes < context.settings().getLogGroupBytes(); ) {
            Batch batch = queue.remove();
            group.add(batch);
            bytes += batch.byteCount();
        }
        groupInstallCount = installCount;
        isRunning = !group.isEmpty();
        return isRunning;
    }
}
