package wold.transaction.contention;

import java.util.Comparator;
import java.util.PriorityQueue;
import wold.time.Clock;

/** One loop's Prepares of hot items that are evaluated later. The timer wheel would add a tick of jitter. */
public final class DeferredPrepares {
    private record Task(long dueNanos, Runnable evaluate) {}

    private final Clock clock;
    private final PriorityQueue<Task> tasks = new PriorityQueue<>(Comparator.comparingLong(Task::dueNanos));
    private final PriorityQueue<Task> priorityTasks = new PriorityQueue<>(tasks.comparator());

    public DeferredPrepares(Clock clock) {
        this.clock = clock;
    }

    /** With {@code hasPriority} the loop wakes for the Prepare. Otherwise it also waits for the loop's next period. */
    public void addPrepare(long delayNanos, boolean hasPriority, Runnable evaluate) {
        (hasPriority ? priorityTasks : tasks).add(new Task(clock.getNanos() + delayNanos, evaluate));
    }

    /** Returns the time until a Prepare with priority is due, or {@code Long.MAX_VALUE}. */
    public long getPriorityDelayNanos() {
        return priorityTasks.isEmpty() ? Long.MAX_VALUE : priorityTasks.element().dueNanos - clock.getNanos();
    }

    public void evaluateDuePrepares(boolean requiresPriority) {
        runDueTasks(priorityTasks);
        if (!requiresPriority) {
            runDueTasks(tasks);
        }
    }

    private void runDueTasks(PriorityQueue<Task> queue) {
        while (!queue.isEmpty() && queue.element().dueNanos <= clock.getNanos()) {
            queue.remove().evaluate.run();
        }
    }
}
