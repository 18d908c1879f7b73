package wold.placement;

import java.util.Comparator;
import java.util.PriorityQueue;
import wold.runtime.LoopContext;

/** Delayed tasks of one loop's control plane. */
final class TimerQueue {
    private record Timer(long dueNanos, long sequence, Runnable task) {}

    private final LoopContext loop;
    private final PriorityQueue<Timer> timers =
            new PriorityQueue<>(Comparator.comparingLong(Timer::dueNanos).thenComparingLong(Timer::sequence));
    private long nextSequence;

    TimerQueue(LoopContext loop) {
        this.loop = loop;
    }

    /** Runs {@code task} after a random delay of at most {@code maxDelayNanos}. */
    void scheduleWithJitter(long maxDelayNanos, Runnable task) {
        scheduleOnce(1 + loop.random().nextLong(maxDelayNanos), task);
    }

    /** Runs {@code task} repeatedly, at a random phase so that nodes that start together do not stay in step. */
    void schedulePeriodic(long intervalNanos, Runnable task) {
        scheduleWithJitter(intervalNanos, () -> runPeriodic(intervalNanos, task));
    }

    void scheduleOnce(long delayNanos, Runnable task) {
        timers.add(new Timer(loop.clock().getNanos() + delayNanos, nextSequence++, task));
    }

    void runDueTasks() {
        long nowNanos = loop.clock().getNanos();
        for (Timer timer = timers.peek(); timer != null && timer.dueNanos() <= nowNanos; timer = timers.peek()) {
            timers.remove().task().run();
        }
    }

    private void runPeriodic(long intervalNanos, Runnable task) {
        scheduleOnce(intervalNanos, () -> runPeriodic(intervalNanos, task));
        task.run();
    }
}
