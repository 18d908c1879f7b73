package wold.transaction;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.agrona.collections.Long2LongHashMap;
import wold.item.KeyLayout;
import wold.runtime.Clock;

/** One loop's memory of recent conflicts: retry slots for its participants, and hot items for its coordinators. */
final class ContentionTracker {
    private static final int MAX_TRACKED_ITEMS = 10_000;
    private static final int RETENTION_MILLIS = 10_000;
    private static final int SWEEP_MILLIS = 1_000;
    private static final int REPORTED_KEY_COUNT = 10;
    /** Slots reserve nothing, so a longer schedule drifts out of step with the item and leaves it idle. */
    private static final int SCHEDULE_MILLIS = 120;
    /** Retries beyond the schedule come at most this often, which still keeps the item busy. */
    private static final int OVERFLOW_SPACING_MILLIS = 6;

    private static final int MAX_OVERFLOW_MILLIS = 2_000;
    /** Covers the variation of the retries' travel times. */
    private static final double SLOT_MARGIN_MILLIS = 1.5;
    /** A hold that a pause or a failover has lengthened says nothing about the next one. */
    private static final double MAX_DEVIATION_MILLIS = 8;

    private static final class Contention {
        long conflictCount;
        long lastConflictMillis;
        double nextSlotMillis;
        double nextOverflowMillis;
    }

    private final TimerWheel timers;
    private final RandomGenerator random;
    private final Map<ItemKey, Contention> contentionByKey = new HashMap<>();
    private final Long2LongHashMap conflictMillisByPrefix = new Long2LongHashMap(-1);
    private final Clock clock;
    private double meanHoldMillis;
    private double holdDeviationMillis;

    ContentionTracker(TimerWheel timers, Clock clock, RandomGenerator random) {
        this.clock = clock;
        this.timers = timers;
        this.random = random;
        timers.scheduleTask(SWEEP_MILLIS, this::removeExpired);
    }

    /** A committing attempt has held its marks from {@code markNanos} until now. */
    void recordHold(long markNanos) {
        double errorMillis = (clock.getNanos() - markNanos) / 1e6 - meanHoldMillis;
        if (meanHoldMillis == 0) {
            meanHoldMillis = errorMillis;
        } else {
            meanHoldMillis += Math.clamp(errorMillis, -meanHoldMillis / 2, meanHoldMillis / 2) / 32;
            holdDeviationMillis += (Math.min(Math.abs(errorMillis), MAX_DEVIATION_MILLIS) - holdDeviationMillis) / 32;
        }
    }

    /**
     * Records a conflict and returns the delay until the rejected writer's slot. Slots are one hold time apart. They
     * reserve nothing: a writer that finds the item free takes it.
     *
     * @param retryTravelMillis the least time until the writer's retry can be here
     */
    int assignSlot(ItemKey key, long markNanos, int retryTravelMillis) {
        double nowMillis = clock.getNanos() / 1e6;
        double spacingMillis = meanHoldMillis + holdDeviationMillis + SLOT_MARGIN_MILLIS;
        Contention contention = contentionByKey.size() < MAX_TRACKED_ITEMS
                ? contentionByKey.computeIfAbsent(key, _ -> new Contention())
                : contentionByKey.getOrDefault(key, new Contention());
        contention.conflictCount++;
        contention.lastConflictMillis = timers.getNowMillis();
        double earliestMillis = Math.max(markNanos / 1e6 + spacingMillis, nowMillis + retryTravelMillis);
        double slotMillis = Math.max(earliestMillis, contention.nextSlotMillis);
        if (slotMillis - earliestMillis <= SCHEDULE_MILLIS) {
            contention.nextSlotMillis = slotMillis + spacingMillis;
        } else {
            contention.nextOverflowMillis = Math.clamp(
                    contention.nextOverflowMillis + OVERFLOW_SPACING_MILLIS,
                    earliestMillis,
                    earliestMillis + MAX_OVERFLOW_MILLIS);
            slotMillis = contention.nextOverflowMillis + random.nextInt(SCHEDULE_MILLIS / 2);
        }
        return (int) Math.max(1, Math.round(slotMillis - nowMillis));
    }

    /** A participant reported a conflict on {@code key} to a coordinator of this loop. */
    void recordReportedConflict(byte[] key) {
        if (conflictMillisByPrefix.size() < MAX_TRACKED_ITEMS) {
            conflictMillisByPrefix.put(KeyLayout.getPrefix(key), timers.getNowMillis());
        }
    }

    boolean isHot(byte[] key) {
        return conflictMillisByPrefix.containsKey(KeyLayout.getPrefix(key));
    }

    List<TransactionStatistics.ContendedKey> listContendedKeys() {
        return contentionByKey.entrySet().stream()
                .map(entry ->
                        new TransactionStatistics.ContendedKey(entry.getKey().bytes(), entry.getValue().conflictCount))
                .sorted(Comparator.comparingLong(TransactionStatistics.ContendedKey::conflictCount)
                        .reversed())
                .limit(REPORTED_KEY_COUNT)
                .toList();
    }

    private void removeExpired() {
        long oldestMillis = timers.getNowMillis() - RETENTION_MILLIS;
        contentionByKey.values().removeIf(contention -> contention.lastConflictMillis < oldestMillis);
        for (var iterator = conflictMillisByPrefix.entrySet().iterator(); iterator.hasNext(); ) {
            if (iterator.next().getValue() < oldestMillis) {
                iterator.remove();
            }
        }
        timers.scheduleTask(SWEEP_MILLIS, this::removeExpired);
    }
}
