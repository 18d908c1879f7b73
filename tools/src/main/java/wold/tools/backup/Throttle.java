package wold.tools.backup;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import wold.tools.cluster.CommandException;

/** Limits the bytes per second of all threads together. Idle time is not saved up, so there are no bursts. */
final class Throttle {
    private final double nanosPerByte;
    private final AtomicLong nextStartNanos = new AtomicLong(System.nanoTime());

    Throttle(double mibPerSecond) {
        if (!(mibPerSecond > 0)) {
            throw new CommandException("--max-mib-per-second must be positive, got " + mibPerSecond);
        }
        nanosPerByte = 1e9 / (mibPerSecond * (1 << 20));
    }

    void acquireBytes(long byteCount) {
        long nowNanos = System.nanoTime();
        long startNanos =
                nextStartNanos.getAndUpdate(next -> Math.max(next, nowNanos) + (long) (byteCount * nanosPerByte));
        sleepFor(Duration.ofNanos(startNanos - nowNanos));
    }

    /** Returns at once if {@code duration} is negative. */
    static void sleepFor(Duration duration) {
        try {
            Thread.sleep(duration);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new CommandException("interrupted", exception);
        }
    }
}
