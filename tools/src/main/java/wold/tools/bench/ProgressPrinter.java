package wold.tools.bench;

import java.io.PrintWriter;
import java.util.concurrent.TimeUnit;

/** Prints progress lines, apart from the report. */
public record ProgressPrinter(PrintWriter output) {
    private static final long PRINT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    public void printLine(String line) {
        output.println(line);
        output.flush();
    }

    Step startStep(String name) {
        return new Step(this, name);
    }

    /** Counts the items of a long step, and prints the count periodically and at the end. Thread-safe. */
    static final class Step implements AutoCloseable {
        private final ProgressPrinter progress;
        private final String name;
        private final long startNanos = System.nanoTime();
        private long printedNanos = startNanos;
        private long itemCount;

        private Step(ProgressPrinter progress, String name) {
            this.progress = progress;
            this.name = name;
            progress.printLine(name + ": started");
        }

        synchronized void addItems(long count) {
            itemCount += count;
            if (System.nanoTime() - printedNanos >= PRINT_INTERVAL_NANOS) {
                printCount();
            }
        }

        private void printCount() {
            printedNanos = System.nanoTime();
            double seconds = (printedNanos - startNanos) / 1e9;
            progress.printLine(
                    "%s: %d items in %.1f s (%.0f/s)".formatted(name, itemCount, seconds, itemCount / seconds));
        }

        @Override
        public synchronized void close() {
            printCount();
        }
    }
}
