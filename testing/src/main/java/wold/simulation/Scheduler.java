package wold.simulation;

import java.io.PrintStream;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Virtual time, the event queue and the only source of randomness of one simulation. */
public final class Scheduler {
    static final long MICROSECOND = 1_000;
    public static final long MILLISECOND = 1_000_000;
    public static final long SECOND = 1_000_000_000;

    /** Far above any run that makes progress, so a message storm fails its seed and does not hang it. */
    private static final long MAX_EVENT_COUNT = 200_000_000;

    static final long POLL_NANOS = 10 * MILLISECOND;

    private record Task(long dueNanos, long sequence, Runnable action) implements Comparable<Task> {
        @Override
        public int compareTo(Task other) {
            return dueNanos != other.dueNanos
                    ? Long.compare(dueNanos, other.dueNanos)
                    : Long.compare(sequence, other.sequence);
        }
    }

    public final SplittableRandom random;
    private final @Nullable PrintStream traceOutput;
    private final PriorityQueue<Task> tasks = new PriorityQueue<>();
    private final Map<String, Long> coverage = new TreeMap<>();
    private long nowNanos;
    private long taskCount;
    private long traceHash;

    public Scheduler(long seed, @Nullable PrintStream traceOutput) {
        this.random = new SplittableRandom(seed);
        this.traceOutput = traceOutput;
    }

    public long getNanos() {
        return nowNanos;
    }

    public void scheduleTask(long delayNanos, Runnable action) {
        if (++taskCount > MAX_EVENT_COUNT) {
            throw new SimulationFailure("taskCount exceeds " + MAX_EVENT_COUNT);
        }
        tasks.add(new Task(nowNanos + delayNanos, taskCount, action));
    }

    /** Runs the tasks that are due within {@code durationNanos}. A task may call it, to model a blocked thread. */
    public void runFor(long durationNanos) {
        long endNanos = nowNanos + durationNanos;
        for (Task task = tasks.peek(); task != null && task.dueNanos <= endNanos; task = tasks.peek()) {
            tasks.remove();
            nowNanos = task.dueNanos;
            traceHash = traceHash * 31 + nowNanos;
            task.action.run();
        }
        nowNanos = Math.max(nowNanos, endNanos);
    }

    /** Runs until {@code condition} holds, and fails with {@code description} after {@code timeoutNanos}. */
    public void runUntil(long timeoutNanos, BooleanSupplier condition, Supplier<String> description) {
        long deadlineNanos = nowNanos + timeoutNanos;
        while (!condition.getAsBoolean()) {
            if (nowNanos > deadlineNanos) {
                throw new SimulationFailure(
                        "timeout after " + timeoutNanos / MILLISECOND + " ms: " + description.get());
            }
            runFor(POLL_NANOS);
        }
    }

    public boolean drawChance(double probability) {
        return probability > 0 && random.nextDouble() < probability;
    }

    /** Returns a value from {@code min} to {@code max} whose logarithm is uniform. */
    public long drawLogUniform(long min, long max) {
        return (long) (min * StrictMath.pow((double) max / min, random.nextDouble()));
    }

    public <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    void addToTraceHash(byte[] content) {
        traceHash = traceHash * 31 + Arrays.hashCode(content);
    }

    long getTraceHash() {
        return traceHash;
    }

    boolean isTracing() {
        return traceOutput != null;
    }

    public void printTrace(Supplier<String> line) {
        if (traceOutput != null) {
            traceOutput.printf(Locale.ROOT, "%11.3f %s%n", (double) nowNanos / MILLISECOND, line.get());
        }
    }

    public void addCoverage(String name, long count) {
        if (count > 0) {
            coverage.merge(name, count, Long::sum);
        }
    }

    /** Counts and traces a rare event. */
    public void recordEvent(String name, Object subject) {
        addCoverage(name, 1);
        printTrace(() -> "== " + name + " " + subject);
    }

    public boolean hasRecordedEvent(String name) {
        return coverage.containsKey(name);
    }

    Map<String, Long> getCoverage() {
        return coverage;
    }
}
