package wold.tools.backup;

import java.io.PrintWriter;
import java.util.Locale;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/** Counts a command's items and finished units of work, and prints them periodically. Any thread may call it. */
final class ProgressReporter implements AutoCloseable {
    private static final int PRINT_INTERVAL_SECONDS = 5;

    private final long startNanos = System.nanoTime();
    private final LongAdder itemCount = new LongAdder();
    private final LongAdder byteCount = new LongAdder();
    private final LongAdder finishedUnitCount = new LongAdder();
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

    ProgressReporter(PrintWriter output, String unitName, long unitCount) {
        var _ = timer.scheduleAtFixedRate(
                () -> output.printf("%d of %d %s, %s%n", finishedUnitCount.sum(), unitCount, unitName, describeRate())
                        .flush(),
                PRINT_INTERVAL_SECONDS,
                PRINT_INTERVAL_SECONDS,
                TimeUnit.SECONDS);
    }

    void addItems(long count) {
        itemCount.add(count);
    }

    void addBytes(long count) {
        byteCount.add(count);
    }

    long getItemCount() {
        return itemCount.sum();
    }

    long getByteCount() {
        return byteCount.sum();
    }

    void finishUnit() {
        finishedUnitCount.increment();
    }

    String describeRate() {
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        return String.format(
                Locale.ROOT, "%d items in %.1f s (%.0f items/s)", itemCount.sum(), seconds, itemCount.sum() / seconds);
    }

    @Override
    public void close() {
        timer.close();
    }
}
