package wold.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** One loop's coarse timers. None can be cancelled: a task checks whether it still has work. */
public final class TimerWheel {
    private static final int SLOT_MILLIS = 5;
    private static final int SLOT_COUNT = 256;
    /** A longer delay takes several turns of the wheel. */
    private static final int MAX_DELAY_MILLIS = (SLOT_COUNT - 1) * SLOT_MILLIS;

    private final Clock clock;
    private final List<@Nullable List<Runnable>> slots = new ArrayList<>();
    private long nowMillis;
    private long currentSlot;

    /** Keeps the compiler from removing the prefetching reads. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSum;

    public TimerWheel(Clock clock) {
        this.clock = clock;
        nowMillis = clock.getNanos() / 1_000_000;
        currentSlot = nowMillis / SLOT_MILLIS;
        for (int index = 0; index < SLOT_COUNT; index++) {
            slots.add(null);
        }
    }

    /** Returns the monotonic time of the last tick. */
    public long getNowMillis() {
        return nowMillis;
    }

    /** Runs {@code task} after about {@code delayMillis}, counted from the last tick. */
    public void scheduleTask(long delayMillis, Runnable task) {
        if (delayMillis > MAX_DELAY_MILLIS) {
            long dueMillis = nowMillis + delayMillis;
            scheduleTask(MAX_DELAY_MILLIS, () -> scheduleTask(dueMillis - nowMillis, task));
            return;
        }
        long slot = nowMillis / SLOT_MILLIS + Math.max(1, delayMillis / SLOT_MILLIS);
        int index = (int) (slot % SLOT_COUNT);
        List<Runnable> tasks = slots.get(index);
        if (tasks == null) {
            tasks = new ArrayList<>();
            slots.set(index, tasks);
        }
        tasks.add(task);
    }

    /** Runs {@code task} every {@code intervalMillis} until it returns true. */
    public void repeatUntil(long intervalMillis, BooleanSupplier task) {
        scheduleTask(intervalMillis, () -> {
            if (!task.getAsBoolean()) {
                repeatUntil(intervalMillis, task);
            }
        });
    }

    public void tick() {
        nowMillis = clock.getNanos() / 1_000_000;
        long lastSlot = nowMillis / SLOT_MILLIS;
        // All due tasks are taken out first, because after a pause a new task can land in a slot that is due.
        List<List<Runnable>> due = new ArrayList<>();
        for (long slot = Math.max(currentSlot + 1, lastSlot - SLOT_COUNT + 1); slot <= lastSlot; slot++) {
            List<Runnable> tasks = slots.set((int) (slot % SLOT_COUNT), null);
            if (tasks != null) {
                due.add(tasks);
            }
        }
        currentSlot = lastSlot;
        for (List<Runnable> tasks : due) {
            // Reading each task's class first lets their cache misses overlap.
            for (int index = 0; index < tasks.size(); index++) {
                prefetchSum += tasks.get(index).getClass() == tasks.getFirst().getClass() ? 1 : 0;
            }
            tasks.forEach(Runnable::run);
        }
    }
}
