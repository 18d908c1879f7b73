package wold.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import wold.runtime.Clock;

class ContentionTrackerTest {
    private static final long MILLISECOND_NANOS = 1_000_000;
    private static final byte[] KEY = {0, 0, 0, 2, 1, 1, 1, 1};

    private long nowNanos = 1_000 * MILLISECOND_NANOS;
    private final Clock clock = new Clock() {
        @Override
        public long getNanos() {
            return nowNanos;
        }

        @Override
        public long getWallMillis() {
            return 0;
        }
    };
    private final TimerWheel timers = new TimerWheel(clock);
    private final ContentionTracker tracker = new ContentionTracker(timers, clock, new Random(1));

    @Test
    void spacesSlotsByTheHoldTimeFromTheEarliestPossibleRetry() {
        tracker.recordHold(nowNanos - 42 * MILLISECOND_NANOS);
        assertThat(assignSlots(3, 60)).containsExactly(60, 104, 147);
    }

    @Test
    void spreadsTheRetriesOfAnOversubscribedItem() {
        tracker.recordHold(nowNanos - 42 * MILLISECOND_NANOS);
        int[] delays = assignSlots(200, 42);
        assertThat(IntStream.of(delays).filter(delay -> delay < 300).count()).isBetween(30L, 50L);
        assertThat(IntStream.of(delays).max().orElseThrow()).isBetween(1_200, 1_300);
    }

    @Test
    void forgetsAnItemAfterTenSecondsWithoutConflicts() {
        tracker.recordReportedConflict(KEY);
        assignSlots(2, 42);
        assertThat(tracker.isHot(KEY)).isTrue();
        assertThat(tracker.listContendedKeys()).singleElement().matches(key -> key.conflictCount() == 2);
        for (int second = 0; second < 12; second++) {
            nowNanos += 1_000 * MILLISECOND_NANOS;
            timers.tick();
        }
        assertThat(tracker.isHot(KEY)).isFalse();
        assertThat(tracker.listContendedKeys()).isEmpty();
    }

    private int[] assignSlots(int count, int retryTravelMillis) {
        return IntStream.range(0, count)
                .map(_ -> tracker.assignSlot(new ItemKey(KEY), nowNanos, retryTravelMillis))
                .toArray();
    }
}
