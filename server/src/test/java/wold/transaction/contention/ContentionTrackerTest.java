package wold.transaction.contention;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import wold.runtime.ManualClock;
import wold.time.TimerWheel;

class ContentionTrackerTest {
    private static final long MILLISECOND_NANOS = 1_000_000;
    private static final byte[] KEY = {0, 0, 0, 2, 1, 1, 1, 1};

    private final ManualClock clock = new ManualClock(1_000 * MILLISECOND_NANOS);
    private final TimerWheel timers = new TimerWheel(clock);
    private final ContentionTracker tracker = new ContentionTracker(timers, new Random(1), 3);

    @Test
    void spacesRetriesFromTheEarliestPossibleOne() {
        assertThat(planRetries(3, 60)).containsExactly(60, 80, 100);
        assertThat(planRetries(1, 150)).containsExactly(150);
    }

    @Test
    void spreadsTheRetriesOfAnOversubscribedItem() {
        List<Integer> delays = planRetries(200, 40);

        assertThat(delays.subList(0, 49)).isSorted().allMatch(delayMillis -> delayMillis <= 1_000);
        assertThat(delays.subList(49, 200)).allMatch(delayMillis -> delayMillis >= 1_000 && delayMillis < 2_000);
        assertThat(Set.copyOf(delays)).hasSizeGreaterThan(150);
    }

    @Test
    void keepsAnItemHotFromItsThirdConflictUntilTenSecondsPassWithoutOverlap() {
        planRetries(2, 40);
        assertThat(tracker.findHotItem(KEY)).isNull();
        planRetries(1, 40);
        assertThat(tracker.listContendedKeys()).singleElement().matches(key -> key.conflictCount() == 3);
        advanceMillis(9_000);
        tracker.recordAvoidedConflict(Objects.requireNonNull(tracker.findHotItem(KEY)));
        advanceMillis(9_000);
        assertThat(tracker.findHotItem(KEY)).isNotNull();
        advanceMillis(3_000);
        assertThat(tracker.findHotItem(KEY)).isNull();
        assertThat(tracker.listContendedKeys()).isEmpty();
    }

    private List<Integer> planRetries(int count, int minDelayMillis) {
        return IntStream.range(0, count)
                .mapToObj(_ -> tracker.planRetry(KEY, minDelayMillis, 20))
                .toList();
    }

    private void advanceMillis(int millis) {
        for (int elapsedMillis = 0; elapsedMillis < millis; elapsedMillis += 5) {
            clock.nowNanos += 5 * MILLISECOND_NANOS;
            timers.tick();
        }
    }
}
