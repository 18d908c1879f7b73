package wold.transaction.contention;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import wold.time.Clock;
import wold.transaction.protocol.Operation;
import wold.transaction.protocol.Position;

/**
 * The conflict windows of one loop's items. A transaction that will be recorded marks nothing, so its first Prepare opens a window on
 * each of its exclusive items instead, in which every other writer is rejected. The messages of one batch have one time.
 */
public final class ConflictWindows {
    public static final int WINDOW_MILLIS = 10;

    private record Window(Position attempt, long endNanos) {}

    private final Clock clock;

    /** Oldest first. */
    private final SequencedMap<ItemKey, Window> windowsByKey = new LinkedHashMap<>();

    public ConflictWindows(Clock clock) {
        this.clock = clock;
    }

    public void openWindow(byte[] key, Position attempt) {
        windowsByKey.putLast(new ItemKey(key), new Window(attempt, clock.getNanos() + WINDOW_MILLIS * 1_000_000L));
    }

    /** Returns the attempt whose window on the item with {@code key} is open. */
    public @Nullable Position findHolder(byte[] key) {
        Window window = windowsByKey.isEmpty() ? null : windowsByKey.get(new ItemKey(key));
        return window == null || window.endNanos < clock.getNanos() ? null : window.attempt;
    }

    /** Must precede the vote of {@code attempt}, after which its client can have the outcome and write the items again. */
    public void closeWindows(Position attempt, List<Operation> operations) {
        for (int index = 0; index < operations.size() && !windowsByKey.isEmpty(); index++) {
            windowsByKey.computeIfPresent(
                    new ItemKey(operations.get(index).key()),
                    (_, window) -> window.attempt.equals(attempt) ? null : window);
        }
    }

    /** Runs on every tick. */
    public void removeExpired() {
        while (!windowsByKey.isEmpty() && windowsByKey.firstEntry().getValue().endNanos < clock.getNanos()) {
            windowsByKey.pollFirstEntry();
        }
    }
}
