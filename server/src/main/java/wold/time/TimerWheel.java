package wold.time;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** One loop's coarse timers. Cancellation is only a hint, so a task checks whether it still has work. */
public final class TimerWheel {
    private static final int SLOT_MILLIS = 5;
    private static final int SLOT_COUNT = 256;
    /** A longer delay takes several turns of the wheel. */
    private static final int MAX_DELAY_MILLIS = (SLOT_COUNT - 1) * SLOT_MILLIS;

    private final Clock clock;
    private final List<@Nullable List<@Nullable Runnable>> slots = new ArrayList<>();
    private long nowMillis;
    private long currentSlot;

    public TimerWheel(Clock clock) {
        this.clock = clock;
        nowMillis = clock.getNanos() / 1_000_000;
        currentSlot = Math.floorDiv(nowMillis, SLOT_MILLIS);
        for (int index = 0; index < SLOT_COUNT; index++) {
            slots.add(null);
        }
    }

    /** Returns the monotonic time of the last tick. */
    public long getNowMillis() {
        return nowMillis;
    }

    /** Runs {@code task} after about {@code delayMillis}, counted from the last tick. Returns its timer id. */
    public int scheduleTask(long delayMillis, Runnable task) {
        if (delayMillis > MAX_DELAY_MILLIS) {
            long dueMillis = nowMillis + delayMillis;
            return scheduleTask(MAX_DELAY_MILLIS, () -> scheduleTask(dueMillis - nowMillis, task));
        }
        long slot = Math.floorDiv(nowMillis, SLOT_MILLIS) + Math.max(1, delayMillis / SLOT_MILLIS);
        int index = Math.floorMod(slot, SLOT_COUNT);
        List<@Nullable Runnable> tasks = slots.get(index);
        if (tasks == null) {
            tasks = new ArrayList<>();
            slots.set(index, tasks);
        }
        tasks.add(task);
        return (tasks.size() - 1) * SLOT_COUNT + index;
    }

    /** Spares {@code task} the cache miss of a run without work. Does nothing if it has run, or has a delay of over a turn. */
    @SuppressWarnings("ReferenceEquality")
    public void cancelTask(int timerId, Runnable task) {
        List<@Nullable Runnable> tasks = slots.get(Integer.remainderUnsigned(timerId, SLOT_COUNT));
        int taskIndex = Integer.divideUnsigned(timerId, SLOT_COUNT);
        if (tasks != null && taskIndex < tasks.size() && tasks.get(taskIndex) == task) {
            tasks.set(taskIndex, null);
        }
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
        long lastSlot = Math.floorDiv(nowMillis, SLOT_MILLIS);
        // All due tasks are taken out first, because after a pause a new task can land in a slot that is due.
        List<List<@Nullable Runnable>> due = new ArrayList<>();
        for (long slot = Math.max(currentSlot + 1, lastSlot - SLOT_COUNT + 1); slot <= lastSlot; slot++) {
            List<@Nullable Runnable> tasks = slots.set(Math.floorMod(slot, SLOT_COUNT), null);
            if (tasks != null) {
                due.add(tasks);
            }
        }
        currentSlot = lastSlot;
        for (List<@Nullable Runnable> tasks : due) {
            for (Runnable task : tasks) {
                if (task != null) {
                    task.run();
                }
            }
        }
    }
}
