package wold.transaction.contention;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalLong;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import wold.item.KeyLayout;
import wold.runtime.ManualClock;
import wold.time.TimerWheel;

class ContentionTrackerTest {
    private static final long MILLISECOND_NANOS = 1_000_000;
    private static final byte[] KEY = {0, 0, 0, 2, 1, 1, 1, 1};

    private final ManualClock clock = new ManualClock(1_000 * MILLISECOND_NANOS);
    private final TimerWheel timers = new TimerWheel(clock);
    private final ContentionTracker tracker = new ContentionTracker(timers, clock, new Random(1), 1_000);

    private int nextWriterId = 100;

    @Test
    void spacesSlotsByTheHoldTimeFromTheEarliestPossibleRetry() {
        recordHold(42);
        assertThat(assignSlots(3, 60)).containsExactly(59, 105, 150);
    }

    @Test
    void fillsTheGapInFrontOfADistantWriter() {
        recordHold(42);
        assertThat(assignSlots(1, 120)).containsExactly(119);
        assertThat(assignSlots(2, 42)).containsExactly(45, 90);
    }

    @Test
    void plansAWriterThatLostItsSlotInFrontOfAYoungerOne() {
        recordHold(42);
        assertThat(assignSlot(1, 42)).isEqualTo(45);
        clock.nowNanos += MILLISECOND_NANOS;
        assertThat(assignSlot(2, 42)).isEqualTo(89);
        clock.nowNanos += 44 * MILLISECOND_NANOS;
        // Writer 2 is due in 45 ms.
        assertThat(assignSlot(1, 42)).isEqualTo(44);
    }

    @Test
    void givesEqualPayloadsOfDifferentClientsDifferentSlots() {
        recordHold(42);
        assertThat(new int[] {assignSlot(1, 60), assignSlot(1, 60)}).containsExactly(59, 105);
    }

    @Test
    void plansANewWriterInFrontOfOneThatIsPastItsTimeout() {
        recordHold(42);
        int delayMillis = 0;
        for (int conflictCount = 0; conflictCount < 25; conflictCount++) {
            clock.nowNanos += delayMillis * MILLISECOND_NANOS;
            delayMillis = assignSlot(1, 42);
        }
        assertThat(delayMillis).isEqualTo(41 + 16 * 42 + 11);
        assertThat(assignSlot(2, 42)).isEqualTo(45);
    }

    @Test
    void followsALongerHoldButNotOnePause() {
        recordHold(42);
        recordHold(900);
        assertThat(assignSlot(1, 0)).isBetween(44, 47);
        for (int holdCount = 0; holdCount < 60; holdCount++) {
            recordHold(82);
        }
        assertThat(assignSlot(2, 0)).isBetween(84, 87);
    }

    @Test
    void keepsTheUsualHoldAfterOneOfHalfItsLength() {
        for (int holdCount = 0; holdCount < 16; holdCount++) {
            recordHold(84);
        }
        recordHold(41);
        assertThat(assignSlot(1, 0)).isEqualTo(87);
    }

    @Test
    void discardsAnEstimateFromAStall() {
        recordHold(900);
        recordHold(42);
        assertThat(assignSlot(1, 0)).isEqualTo(45);
    }

    @Test
    void countsTheHoldsOfOneStallAsOneSample() {
        recordHold(42);
        clock.nowNanos += 600 * MILLISECOND_NANOS;
        IntStream.range(0, 20).forEach(_ -> tracker.recordHold(null, clock.nowNanos - 540 * MILLISECOND_NANOS));

        assertThat(IntStream.of(assignSlots(11, 42)).max().orElseThrow()).isLessThan(550);
    }

    @Test
    void boundsRetryDelaysAfterALastingFault() {
        recordHold(20_000);

        assertThat(IntStream.of(assignSlots(11, 42)).max().orElseThrow()).isLessThanOrEqualTo(4_000);
    }

    @Test
    void spreadsTheRetriesOfAnOversubscribedItem() {
        recordHold(42);
        int[] delays = assignSlots(1_000, 42);
        assertThat(IntStream.of(delays).filter(delay -> delay < 1_000).count()).isBetween(20L, 23L);
        assertThat(IntStream.of(delays).filter(delay -> delay > 1_500).count()).isBetween(450L, 550L);
        assertThat(IntStream.of(delays).max().orElseThrow()).isLessThan(3_000);
    }

    @Test
    void forgetsAnItemAfterTenSecondsWithoutConflicts() {
        tracker.recordReportedConflict(KEY);
        assignSlots(2, 42);
        assertThat(tracker.findHotItem(KEY)).isNull();
        assignSlots(1, 42);
        assertThat(tracker.findHotItem(KEY)).isNotNull();
        assertThat(tracker.isHot(KeyLayout.getPrefix(KEY))).isTrue();
        assertThat(tracker.listContendedKeys()).singleElement().matches(key -> key.conflictCount() == 3);
        for (int second = 0; second < 12; second++) {
            clock.nowNanos += 1_000 * MILLISECOND_NANOS;
            timers.tick();
        }
        assertThat(tracker.isHot(KeyLayout.getPrefix(KEY))).isFalse();
        assertThat(tracker.findHotItem(KEY)).isNull();
        assertThat(tracker.listContendedKeys()).isEmpty();
    }

    @Test
    void findsBacklogFromTheSlots() {
        recordHold(42);
        IntStream.rangeClosed(1, 3).forEach(writerId -> assignSlot(writerId, 42));
        var hotItem = tracker.findHotItem(KEY);
        assertThat(tracker.hasBacklog(hotItem, 0)).isTrue();

        clock.nowNanos += 400 * MILLISECOND_NANOS;
        assertThat(tracker.hasBacklog(hotItem, 0)).isFalse();
    }

    @Test
    void defersUntilDurableVotesHardlyWaitForTheirCoordinators() {
        var hotItem = createDeferredItem(18);

        assertThat(computeDeferralMillis(hotItem, 1, OptionalLong.empty())).isEqualTo(16);
        assertThat(computeDeferralMillis(createDeferredItem(0), 1, OptionalLong.empty()))
                .isZero();
    }

    @Test
    void rejectsAtOnceIfTheMarkOutlastsTheDeferral() {
        var hotItem = createDeferredItem(18);

        assertThat(computeDeferralMillis(hotItem, 1, OptionalLong.of(clock.nowNanos - 20 * MILLISECOND_NANOS)))
                .isZero();
        assertThat(computeDeferralMillis(hotItem, 1, OptionalLong.of(clock.nowNanos - 30 * MILLISECOND_NANOS)))
                .isEqualTo(16);
    }

    @Test
    void evaluatesARetryAtItsSlotWhetherItArrivesEarlyOrLate() {
        var hotItem = createDeferredItem(18);
        int delayMillis = assignSlot(1, 0);

        clock.nowNanos += (delayMillis - 7) * MILLISECOND_NANOS;
        assertThat(computeDeferralMillis(hotItem, 1, OptionalLong.empty())).isBetween(22L, 24L);
        clock.nowNanos += 14 * MILLISECOND_NANOS;
        assertThat(computeDeferralMillis(hotItem, 1, OptionalLong.empty())).isBetween(8L, 10L);
        clock.nowNanos += 14 * MILLISECOND_NANOS;
        assertThat(computeDeferralMillis(hotItem, 1, OptionalLong.empty())).isZero();
    }

    /** Votes are durable after 42 ms. Without a deferral, their coordinators answer {@code lagMillis} later. */
    private ContentionTracker.Contention createDeferredItem(int lagMillis) {
        assignSlots(3, 0);
        var hotItem = tracker.findHotItem(KEY);
        for (int holdCount = 0; holdCount < 1_000; holdCount++) {
            long deferralNanos = tracker.computeDeferralNanos(hotItem, 1, OptionalLong.empty());
            long markNanos = clock.nowNanos;
            Runnable recordDurable = tracker.trackMark(hotItem, markNanos);
            clock.nowNanos += 42 * MILLISECOND_NANOS;
            recordDurable.run();
            clock.nowNanos += Math.max(0, lagMillis * MILLISECOND_NANOS - deferralNanos);
            tracker.recordHold(hotItem, markNanos);
        }
        return hotItem;
    }

    private long computeDeferralMillis(ContentionTracker.Contention hotItem, int writerId, OptionalLong markNanos) {
        return Math.round(tracker.computeDeferralNanos(hotItem, writerId, markNanos) / 1e6);
    }

    private void recordHold(int holdMillis) {
        clock.nowNanos += 100 * MILLISECOND_NANOS;
        tracker.recordHold(null, clock.nowNanos - holdMillis * MILLISECOND_NANOS);
    }

    /** The conflict is with a mark that has just been created. */
    private int assignSlot(int writerId, int retryLatencyMillis) {
        return tracker.assignSlot(new ItemKey(KEY), clock.nowNanos, retryLatencyMillis, writerId, 0, null);
    }

    private int[] assignSlots(int count, int retryLatencyMillis) {
        return IntStream.range(0, count)
                .map(_ -> assignSlot(nextWriterId++, retryLatencyMillis))
                .toArray();
    }
}
