package wold.node.process;

import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import wold.node.Node;
import wold.node.monitoring.Slowdown;
import wold.storage.StorageStatistics;

/** Measures the {@link Slowdown} of the last ten seconds. */
final class SlowdownMeter {
    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final int INTERVAL_COUNT = 5;

    /** Totals since the start of the process. */
    record Sample(long timeNanos, long syncCount, long syncNanos, List<Long> waitNanosByLoop) {
        Slowdown computeSlowdownSince(Sample earlier) {
            long waitNanos = IntStream.range(0, waitNanosByLoop.size())
                    .mapToLong(index -> waitNanosByLoop.get(index) - earlier.waitNanosByLoop.get(index))
                    .reduce(0, Math::max);
            long meanSyncNanos = (syncNanos - earlier.syncNanos) / Math.max(1, syncCount - earlier.syncCount);
            return new Slowdown(
                    TimeUnit.NANOSECONDS.toMillis(meanSyncNanos), 100 * waitNanos / (timeNanos - earlier.timeNanos));
        }
    }

    private final Node node;
    private final List<ServerLoop> loops;
    private final List<LoopResourceMeter> meters;
    private volatile Slowdown slowdown = Slowdown.NONE;

    SlowdownMeter(Node node, List<ServerLoop> loops, DiskMeter diskMeter) {
        this.node = node;
        this.loops = loops;
        meters = loops.stream()
                .map(loop -> new LoopResourceMeter(loop.thread, diskMeter, () -> 0))
                .toList();
    }

    Slowdown getSlowdown() {
        return slowdown;
    }

    void startSampling() {
        Thread.ofPlatform().name("slowdown-meter").daemon().start(() -> {
            var samples = new ArrayDeque<Sample>();
            while (true) {
                samples.add(takeSample());
                if (samples.size() > INTERVAL_COUNT) {
                    slowdown = samples.getLast().computeSlowdownSince(samples.removeFirst());
                }
                LockSupport.parkNanos(INTERVAL_NANOS);
            }
        });
    }

    private Sample takeSample() {
        List<Long> waitNanosByLoop = IntStream.range(0, loops.size())
                .mapToObj(index -> loops.get(index)
                        .submitQuery(meters.get(index)::readThreadTimes)
                        .join())
                .map(times -> times.busyNanos() - times.cpuNanos())
                .toList();
        StorageStatistics storage = node.getStorageStatistics();
        return new Sample(System.nanoTime(), storage.syncCount(), storage.syncNanos(), waitNanosByLoop);
    }
}
