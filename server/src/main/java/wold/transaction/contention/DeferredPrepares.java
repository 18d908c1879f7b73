package wold.transaction.contention;

import java.util.Comparator;
import java.util.PriorityQueue;
import wold.time.Clock;

/** One loop's Prepares of hot items that are evaluated later. The timer wheel would add a tick of jitter. */
public final class DeferredPrepares {
    private record Task(long dueNanos, Runnable evaluate) {}

    private final Clock clock;
    private final PriorityQueue<Task> tasks = new PriorityQueue<>(Comparator.comparingLong(Task::dueNanos));

    public DeferredPrepares(Clock clock) {
        this.clock = clock;
    }

    public void addPrepare(long delayNanos, Runnable evaluate) {
        tasks.add(new Task(clock.getNanos() + delayNanos, evaluate));
    }

    public void evaluateDuePrepares() {
        while (!tasks.isEmpty() && tasks.element().dueNanos <= clock.getNanos()) {
            tasks.remove().evaluate.run();
        }
    }
}
