package wold.transaction;

import java.util.BitSet;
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
    private static final int FILTER_INDEX_BITS = 15;
    private static final int RETENTION_MILLIS = 10_000;
    private static final int SWEEP_MILLIS = 1_000;
    private static final int REPORTED_KEY_COUNT = 10;
    /** A writer that finds the schedule full returns after this long, plus a random delay of the same range. */
    private static final int OVERFLOW_MILLIS = 1_000;
    /** Holds that end together are alike, so the estimate averages over time and not over a number of holds. */
    private static final double ESTIMATE_WINDOW_MILLIS = 400;

    private static final double MAX_SAMPLE_WEIGHT = 0.125;
    /** A hold that a pause or a failover has lengthened says little about the next one. */
    private static final double MAX_ERROR_PER_JITTER = 2;
    /** Hints are whole milliseconds, and clients' timers are no better. */
    private static final double MIN_JITTER_MILLIS = 1;
    /** Wider spacing would leave the item idle for longer than the early retries that it prevents. */
    private static final double MIN_HOLD_PER_JITTER = 12;

    private static final class Contention {
        final RetrySchedule schedule = new RetrySchedule();
        long conflictCount;
        long lastConflictMillis;
    }

    private final TimerWheel timers;
    private final RandomGenerator random;
    private final Map<ItemKey, Contention> contentionByKey = new HashMap<>();
    private final Long2LongHashMap conflictMillisByPrefix = new Long2LongHashMap(-1);
    /** A superset of that map's keys, small enough to stay in the CPU cache. */
    private final BitSet prefixFilter = new BitSet();

    private final Clock clock;
    private double meanHoldMillis;
    /** Twice the mean absolute deviation of a hold. */
    private double jitterMillis = MIN_JITTER_MILLIS;

    private long lastHoldEndNanos;

    ContentionTracker(TimerWheel timers, Clock clock, RandomGenerator random) {
        this.clock = clock;
        this.timers = timers;
        this.random = random;
        timers.scheduleTask(SWEEP_MILLIS, this::removeExpired);
    }

    /** A committing attempt has held its marks from {@code markNanos} until now. */
    void recordHold(long markNanos) {
        long nowNanos = clock.getNanos();
        double holdMillis = (nowNanos - markNanos) / 1e6;
        double weight = Math.min((nowNanos - lastHoldEndNanos) / 1e6 / ESTIMATE_WINDOW_MILLIS, MAX_SAMPLE_WEIGHT);
        lastHoldEndNanos = nowNanos;
        // No hold is shorter than a round trip, so a much shorter one shows that the estimate dates from a stall.
        if (meanHoldMillis == 0 || holdMillis < meanHoldMillis / 2) {
            meanHoldMillis = holdMillis;
        }
        double maxErrorMillis = MAX_ERROR_PER_JITTER * jitterMillis;
        double errorMillis = Math.clamp(holdMillis - meanHoldMillis, -maxErrorMillis, maxErrorMillis);
        meanHoldMillis += weight * errorMillis;
        jitterMillis = Math.max(jitterMillis + weight * (2 * Math.abs(errorMillis) - jitterMillis), MIN_JITTER_MILLIS);
    }

    /**
     * Records a conflict and returns the delay until the rejected writer's slot.
     *
     * @param retryTravelMillis the least time until the writer's retry can be here
     * @param writerId equal for a transaction and its retries under new tokens
     */
    int assignSlot(ItemKey key, long markNanos, int retryTravelMillis, int writerId) {
        double nowMillis = clock.getNanos() / 1e6;
        Contention contention = contentionByKey.size() < MAX_TRACKED_ITEMS
                ? contentionByKey.computeIfAbsent(key, _ -> new Contention())
                : contentionByKey.getOrDefault(key, new Contention());
        contention.conflictCount++;
        contention.lastConflictMillis = timers.getNowMillis();
        double slotMillis = contention.schedule.assignSlot(
                new RetrySchedule.Conflict(writerId, nowMillis, markNanos / 1e6, retryTravelMillis),
                meanHoldMillis,
                Math.min(jitterMillis, meanHoldMillis / MIN_HOLD_PER_JITTER));
        return Double.isNaN(slotMillis)
                ? OVERFLOW_MILLIS + random.nextInt(OVERFLOW_MILLIS)
                : (int) Math.max(1, Math.round(slotMillis - nowMillis));
    }

    /** A participant reported a conflict on {@code key} to a coordinator of this loop. */
    void recordReportedConflict(byte[] key) {
        if (conflictMillisByPrefix.size() < MAX_TRACKED_ITEMS) {
            conflictMillisByPrefix.put(KeyLayout.getPrefix(key), timers.getNowMillis());
            prefixFilter.set(getFilterBit(KeyLayout.getPrefix(key)));
        }
    }

    boolean isHot(long keyPrefix) {
        return prefixFilter.get(getFilterBit(keyPrefix)) && conflictMillisByPrefix.containsKey(keyPrefix);
    }

    private static int getFilterBit(long keyPrefix) {
        return ChainedTable.mixBits(keyPrefix) >>> (Integer.SIZE - FILTER_INDEX_BITS);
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
        prefixFilter.clear();
        for (var iterator = conflictMillisByPrefix.entrySet().iterator(); iterator.hasNext(); ) {
            var entry = iterator.next();
            if (entry.getValue() < oldestMillis) {
                iterator.remove();
            } else {
                prefixFilter.set(getFilterBit(entry.getKey()));
            }
        }
        timers.scheduleTask(SWEEP_MILLIS, this::removeExpired);
    }
}
