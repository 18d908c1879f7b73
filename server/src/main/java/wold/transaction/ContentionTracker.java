package wold.transaction;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.agrona.collections.Long2LongHashMap;
import wold.item.KeyLayout;

/** One loop's memory of recent conflicts: retry slots for its participants, and hot items for its coordinators. */
final class ContentionTracker {
    private static final int MAX_TRACKED_ITEMS = 10_000;
    private static final int RETENTION_MILLIS = 10_000;
    private static final int SWEEP_MILLIS = 1_000;
    private static final int REPORTED_KEY_COUNT = 10;
    /** A later slot is of no use to a client that gives up after one second. */
    private static final int MAX_SLOT_DELAY_MILLIS = 700;
    /** Covers the variation of hold times and of the retries' travel times. */
    private static final int SLOT_MARGIN_MILLIS = 3;

    private static final class Contention {
        long conflictCount;
        long lastConflictMillis;
        long nextSlotMillis;
    }

    private final TimerWheel timers;
    private final RandomGenerator random;
    private final Map<ItemKey, Contention> contentionByKey = new HashMap<>();
    private final Long2LongHashMap conflictMillisByPrefix = new Long2LongHashMap(-1);
    private double meanHoldMillis;

    ContentionTracker(TimerWheel timers, RandomGenerator random) {
        this.timers = timers;
        this.random = random;
        timers.schedule(SWEEP_MILLIS, this::removeExpired);
    }

    /** A committing attempt held its marks for {@code millis}. */
    void recordHold(long millis) {
        meanHoldMillis = meanHoldMillis == 0 ? millis : meanHoldMillis + (millis - meanHoldMillis) / 32;
    }

    /**
     * Records a conflict and returns the delay until the rejected writer's slot. Slots are one hold time apart. They
     * reserve nothing: a writer that finds the item free takes it.
     */
    int assignSlot(ItemKey key) {
        long nowMillis = timers.getNowMillis();
        int spacingMillis = (int) Math.min(meanHoldMillis + SLOT_MARGIN_MILLIS, MAX_SLOT_DELAY_MILLIS / 2.0);
        Contention contention = contentionByKey.size() < MAX_TRACKED_ITEMS
                ? contentionByKey.computeIfAbsent(key, _ -> new Contention())
                : contentionByKey.getOrDefault(key, new Contention());
        contention.conflictCount++;
        contention.lastConflictMillis = nowMillis;
        // The cancellation takes about one hold time to become durable, so no retry arrives earlier than that.
        long delayMillis = Math.max(spacingMillis, contention.nextSlotMillis - nowMillis);
        if (delayMillis > MAX_SLOT_DELAY_MILLIS) {
            return random.nextInt(spacingMillis, MAX_SLOT_DELAY_MILLIS);
        }
        contention.nextSlotMillis = nowMillis + delayMillis + spacingMillis;
        return (int) delayMillis;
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
        timers.schedule(SWEEP_MILLIS, this::removeExpired);
    }
}
