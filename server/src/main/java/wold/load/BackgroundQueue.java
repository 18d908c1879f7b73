package wold.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import wold.time.Clock;

/**
 * Makes one loop's bulk work yield to writes: large pages, backups and catch-up (journal/background-work.md).
 * While the loop replicates writes and delays them, tasks start at {@link #MIN_BYTES_PER_SECOND}, or at their deadlines.
 */
public final class BackgroundQueue {
    /** A tenth of the delay at which writes are refused. */
    public static final long MAX_DELAY_NANOS = AdmissionLevel.TARGET_DELAY_NANOS / 10;

    static final long MIN_BYTES_PER_SECOND = 2 << 20;
    /** The log of about 300 purchases. A loop with fewer writes is delayed by the bulk work alone. */
    static final long MIN_WRITE_BYTES_PER_SECOND = 256 << 10;

    private static final long MAX_CREDIT_BYTES = MIN_BYTES_PER_SECOND / 8;
    private static final long MAX_DEBT_BYTES = MIN_BYTES_PER_SECOND / 2;
    private static final long AVERAGING_NANOS = MILLISECONDS.toNanos(500);

    private record Task(long deadlineNanos, boolean isRefusable, Consumer<@Nullable Refusal> onStart) {}

    private final Clock clock;
    private final AdmissionPolicy policy;
    private final ArrayDeque<Task> tasks = new ArrayDeque<>();
    private long creditBytes;
    private long tickNanos;
    private long writtenBytes;
    private boolean isYielding;
    /** Only the loop's thread writes it. */
    private volatile long writeBytesPerSecond;

    BackgroundQueue(Clock clock, AdmissionPolicy policy) {
        this.clock = clock;
        this.policy = policy;
        tickNanos = clock.getNanos();
    }

    /** Runs {@code task} now or in a later tick, within {@code maxWaitMillis}. It must pass the bytes that it reads to {@link #chargeBytes}. */
    public void submitTask(long maxWaitMillis, Runnable task) {
        startOrQueue(maxWaitMillis, false, _ -> task.run());
    }

    /** As {@link #submitTask}. {@code onStart} gets null, or a refusal if writes are about to be refused when the wait ends. */
    public void submitRequest(long maxWaitMillis, Consumer<@Nullable Refusal> onStart) {
        startOrQueue(maxWaitMillis, true, onStart);
    }

    public void chargeBytes(long byteCount) {
        creditBytes = Math.max(-MAX_DEBT_BYTES, creditBytes - byteCount);
    }

    /** Returns the limit for the entries and snapshots that a replica has missed. It exceeds the rate at which the log grows. */
    public long getMaxCatchUpBytesPerSecond() {
        return isYielding ? MIN_BYTES_PER_SECOND + writeBytesPerSecond * 3 / 2 : Long.MAX_VALUE;
    }

    public boolean isYielding() {
        return isYielding;
    }

    /** Any thread may call it. */
    public boolean hasWriteLoad() {
        return writeBytesPerSecond >= MIN_WRITE_BYTES_PER_SECOND;
    }

    /** Returns whether the loop applies more than its shards' periodic entries and occasional writes. */
    boolean hasSteadyWrites() {
        return writeBytesPerSecond >= MIN_WRITE_BYTES_PER_SECOND / 16;
    }

    /** {@code totalWrittenBytes} counts the entries that the loop has applied, and {@code delayNanos} is its queueing delay. */
    void tick(long totalWrittenBytes, long delayNanos) {
        long nowNanos = clock.getNanos();
        long elapsedNanos = Math.min(nowNanos - tickNanos, AVERAGING_NANOS);
        tickNanos = nowNanos;
        double weightedBytes =
                (double) writeBytesPerSecond * AVERAGING_NANOS + 1e9 * (totalWrittenBytes - writtenBytes);
        writeBytesPerSecond = (long) (weightedBytes / (AVERAGING_NANOS + elapsedNanos));
        writtenBytes = totalWrittenBytes;
        isYielding = hasWriteLoad() && delayNanos > MAX_DELAY_NANOS;
        creditBytes = Math.min(MAX_CREDIT_BYTES, creditBytes + MIN_BYTES_PER_SECOND * elapsedNanos / 1_000_000_000);

        // A task is charged only after its read, so one starts in each tick.
        boolean mayStart = canStartTask();
        for (int remainingCount = tasks.size(); remainingCount > 0; remainingCount--) {
            Task task = tasks.remove();
            if (mayStart) {
                mayStart = false;
                task.onStart.accept(null);
            } else if (nowNanos >= task.deadlineNanos) {
                task.onStart.accept(task.isRefusable ? policy.checkBackgroundRequest(delayNanos) : null);
            } else {
                tasks.add(task);
            }
        }
    }

    private void startOrQueue(long maxWaitMillis, boolean isRefusable, Consumer<@Nullable Refusal> onStart) {
        if (!isYielding || (tasks.isEmpty() && canStartTask())) {
            onStart.accept(null);
        } else {
            tasks.add(new Task(clock.getNanos() + MILLISECONDS.toNanos(maxWaitMillis), isRefusable, onStart));
        }
    }

    private boolean canStartTask() {
        return !isYielding || creditBytes > 0;
    }
}
