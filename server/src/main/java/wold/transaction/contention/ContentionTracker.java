package wold.transaction.contention;

import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.random.RandomGenerator;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;
import wold.item.KeyLayout;
import wold.time.Clock;
import wold.time.TimerWheel;
import wold.transaction.contention.HoldEstimate.Hold;
import wold.transaction.support.ChainedTable;
import wold.transaction.support.TransactionStatistics;

/** One loop's memory of recent conflicts: retry slots for its participants, and hot items for its coordinators. */
public final class ContentionTracker {
    /** The longest time for which a rejected writer of a pipelined item keeps condition checks from marking it. */
    public static final int MAX_RESERVATION_MILLIS = 500;

    private static final int MAX_TRACKED_ITEMS = 10_000;
    private static final int FILTER_INDEX_BITS = 15;
    private static final int RETENTION_MILLIS = 10_000;
    private static final int SWEEP_MILLIS = 1_000;
    private static final int REPORTED_KEY_COUNT = 10;
    /** A writer that finds the schedule full returns after this long, plus a random delay of the same range. */
    private static final int OVERFLOW_MILLIS = 1_000;
    /** Bounds the retry delays that follow from the hold times of a lasting fault. */
    private static final int MAX_DELAY_MILLIS = 4_000;

    /** Fewer conflicts happen by chance, and a deferral would only delay the item's next writers. */
    private static final int MIN_HOT_CONFLICT_COUNT = 3;

    private static final double DEFERRAL_SAMPLE_WEIGHT = 0.125;
    /** A shorter deferral gains nothing (journal/retry-slots.md), so one is then made only to measure it. */
    private static final double MIN_DEFERRAL_MILLIS = 2;

    /** A writer is late only behind a longer backlog, and priority costs CPU (journal/priority-path.md). */
    private static final int MIN_BACKLOG_SLOT_COUNT = 3;

    private static final double URGENT_TIMEOUT_SHARE = 0.6;

    private static final int PROBE_INTERVAL_MILLIS = 250;

    /** An item that had a conflict at a participant of this loop. */
    public static final class Contention {
        public final PipelinedItem pipelined = new PipelinedItem();

        private final RetrySchedule schedule = new RetrySchedule();
        /** The hold time is per item, because deferrals shorten it and the distance to a quorum differs by shard. */
        private final HoldEstimate hold = new HoldEstimate();

        private long conflictCount;
        private long lastConflictMillis;
    }

    private final TimerWheel timers;
    private final RandomGenerator random;
    private final int clientTimeoutMillis;
    private final Map<ItemKey, Contention> contentionByKey = new HashMap<>();
    private final Long2LongHashMap conflictMillisByPrefix = new Long2LongHashMap(-1);
    /** A superset of that map's keys, small enough to stay in the CPU cache. */
    private final BitSet prefixFilter = new BitSet();
    /** A superset of the keys of hot items. They are few, so this filter stays sparse under random conflicts. */
    private final BitSet hotPrefixFilter = new BitSet();

    private final Clock clock;
    private final HoldEstimate ordinaryHold = new HoldEstimate();
    private double meanDeferralMillis;
    private long nextProbeMillis = Long.MIN_VALUE;

    public ContentionTracker(TimerWheel timers, Clock clock, RandomGenerator random, int clientTimeoutMillis) {
        this.clientTimeoutMillis = clientTimeoutMillis;
        this.clock = clock;
        this.timers = timers;
        this.random = random;
        timers.scheduleTask(SWEEP_MILLIS, this::removeExpired);
    }

    /** Returns the state of the item if its conflicts here make it hot. */
    public @Nullable Contention findHotItem(byte[] key) {
        Contention contention = hotPrefixFilter.get(getFilterBit(KeyLayout.getPrefix(key)))
                ? contentionByKey.get(new ItemKey(key))
                : null;
        return contention != null && contention.conflictCount >= MIN_HOT_CONFLICT_COUNT ? contention : null;
    }

    /** A committing attempt has held its marks, {@code hotItem} among them, from {@code markNanos} until now. */
    public void recordHold(@Nullable Contention hotItem, long markNanos) {
        (hotItem == null ? ordinaryHold : hotItem.hold).recordHold(markNanos, clock.getNanos());
    }

    /**
     * Returns whether to evaluate a first Prepare of {@code hotItem} one in-site round trip later, so that the attempt's
     * other votes are known to be durable by the time that this one is. A writer that would then still meet the mark of
     * {@code markNanos} is rejected now.
     */
    public boolean shouldDefer(Contention hotItem, OptionalLong markNanos) {
        if (markNanos.isPresent()) {
            Hold hold = computeHold(hotItem);
            if ((clock.getNanos() - markNanos.getAsLong()) / 1e6 + meanDeferralMillis
                    < hold.meanMillis() - 2 * hold.jitterMillis()) {
                return false;
            }
        }
        if (getPlannedDeferralMillis() == 0 && timers.getNowMillis() < nextProbeMillis) {
            return false;
        }
        nextProbeMillis = timers.getNowMillis() + PROBE_INTERVAL_MILLIS;
        return true;
    }

    /** Returns whether enough retries are scheduled for the item that its next vote should use the priority path. */
    public boolean hasBacklog(Contention hotItem) {
        return hotItem.schedule.countSlotsAfter(clock.getNanos() / 1e6) >= MIN_BACKLOG_SLOT_COUNT;
    }

    /**
     * Returns whether a rejected writer is so near its timeout that it takes a free item without a deferral. Its hold is
     * then longer, but no younger writer can take the item first (journal/retry-jitter.md).
     */
    public boolean isUrgent(Contention hotItem, int writerId) {
        double nowMillis = clock.getNanos() / 1e6;
        return hotItem.schedule.hasDeadlineBetween(
                writerId, nowMillis, nowMillis + URGENT_TIMEOUT_SHARE * clientTimeoutMillis);
    }

    public void recordDeferral(double deferralMillis) {
        // One pause must not move the next slots by much.
        double maxErrorMillis = Math.max(meanDeferralMillis, 2 * MIN_DEFERRAL_MILLIS);
        meanDeferralMillis += DEFERRAL_SAMPLE_WEIGHT * Math.min(deferralMillis - meanDeferralMillis, maxErrorMillis);
    }

    private double getPlannedDeferralMillis() {
        return meanDeferralMillis < MIN_DEFERRAL_MILLIS ? 0 : meanDeferralMillis;
    }

    /**
     * Records a conflict and returns by how much the writer's retry should follow its rejected request.
     *
     * @param retryLatencyMillis the least time until the writer's retry can be here
     * @param writerId equal for a transaction and its retries under new tokens
     * @param deferralMillis for how long the rejected Prepare was deferred
     * @param hotItem the first hot item of the Prepare, which records the holds of all its items
     */
    public int assignSlot(
            ItemKey key,
            long markNanos,
            int retryLatencyMillis,
            int writerId,
            double deferralMillis,
            @Nullable Contention hotItem) {
        Contention contention = recordConflicts(key, 1);
        double nowMillis = clock.getNanos() / 1e6;
        // A slot is the time of an evaluation, which follows the retry's arrival by a deferral.
        double plannedMillis = getPlannedDeferralMillis();
        double latencyMillis = retryLatencyMillis + plannedMillis;
        Hold hold = computeHold(hotItem == null ? contention : hotItem);
        double slotMillis = contention.schedule.assignSlot(
                new RetrySchedule.Conflict(writerId, nowMillis, markNanos / 1e6, latencyMillis, clientTimeoutMillis),
                hold,
                plannedMillis);
        return Double.isNaN(slotMillis)
                ? OVERFLOW_MILLIS + random.nextInt(OVERFLOW_MILLIS)
                : Math.clamp(
                        Math.round(slotMillis - plannedMillis - (nowMillis - deferralMillis)), 1, MAX_DELAY_MILLIS);
    }

    /**
     * Records a conflict on a pipelined item, and returns the delay for a retry that needs no slot, because it will
     * not mark the item exclusively.
     */
    public int planRetryAfterMark(ItemKey key, long markNanos) {
        Contention contention = recordConflicts(key, 1);
        Hold hold = computeHold(contention);
        double ageMillis = (clock.getNanos() - markNanos) / 1e6;
        return Math.clamp(Math.round(hold.meanMillis() + 2 * hold.jitterMillis() - ageMillis), 1, MAX_DELAY_MILLIS);
    }

    /** Successive shared marks could starve a writer, so its rejection reserves the item until its retry is due. */
    public void reserveForWriter(ItemKey key, int retryLatencyMillis) {
        Contention contention = recordConflicts(key, MIN_HOT_CONFLICT_COUNT);
        // A check beside a last agent holds its mark for two round trips.
        double lengthMillis = 2 * (computeHold(contention).meanMillis() + retryLatencyMillis);
        contention.pipelined.reserveUntil(
                timers.getNowMillis() + (long) Math.min(lengthMillis, MAX_RESERVATION_MILLIS));
    }

    /** Keeps {@code hotItem} hot: a final vote would have met the mark of its predecessor. */
    public void recordAvoidedConflict(Contention hotItem) {
        hotItem.lastConflictMillis = timers.getNowMillis();
    }

    private Contention recordConflicts(ItemKey key, int count) {
        Contention contention = contentionByKey.size() < MAX_TRACKED_ITEMS
                ? contentionByKey.computeIfAbsent(key, _ -> new Contention())
                : contentionByKey.getOrDefault(key, new Contention());
        contention.lastConflictMillis = timers.getNowMillis();
        contention.conflictCount += count;
        if (contention.conflictCount >= MIN_HOT_CONFLICT_COUNT) {
            hotPrefixFilter.set(getFilterBit(KeyLayout.getPrefix(key.bytes())));
        }
        return contention;
    }

    private Hold computeHold(Contention contention) {
        return (contention.hold.isEmpty() ? ordinaryHold : contention.hold).computeHold();
    }

    /** A participant reported a conflict on {@code key} to a coordinator of this loop. */
    public void recordReportedConflict(byte[] key) {
        if (conflictMillisByPrefix.size() < MAX_TRACKED_ITEMS) {
            conflictMillisByPrefix.put(KeyLayout.getPrefix(key), timers.getNowMillis());
            prefixFilter.set(getFilterBit(KeyLayout.getPrefix(key)));
        }
    }

    public boolean isHot(long keyPrefix) {
        return prefixFilter.get(getFilterBit(keyPrefix)) && conflictMillisByPrefix.containsKey(keyPrefix);
    }

    /** Reads both filters sequentially, which costs less than a cache miss in each lookup. */
    public int prefetchFilters() {
        return prefixFilter.cardinality() + hotPrefixFilter.cardinality();
    }

    private static int getFilterBit(long keyPrefix) {
        return ChainedTable.mixBits(keyPrefix) >>> (Integer.SIZE - FILTER_INDEX_BITS);
    }

    public List<TransactionStatistics.ContendedKey> listContendedKeys() {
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
        hotPrefixFilter.clear();
        contentionByKey.forEach((key, contention) -> {
            contention.pipelined.halveCounts();
            if (contention.conflictCount >= MIN_HOT_CONFLICT_COUNT) {
                hotPrefixFilter.set(getFilterBit(KeyLayout.getPrefix(key.bytes())));
            }
        });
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
