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

    private static final double DEFERRAL_STEP_MILLIS = 0.5;
    /** A shorter deferral gains nothing (journal/retry-slots.md). */
    private static final double MIN_DEFERRAL_MILLIS = 2;

    private static final double MAX_DEFERRAL_MILLIS = 40;
    /** The deferral is adjusted until this share of the durable votes waits longer than {@link #TOLERATED_WAIT_NANOS} for a coordinator. A mean would follow pauses. */
    private static final double TARGET_WAITING_SHARE = 0.04;

    private static final long TOLERATED_WAIT_NANOS = 2_000_000;
    /** A writer is late only behind a longer backlog, and a wake-up for a slot costs CPU (journal/two-paths.md). */
    private static final int MIN_BACKLOG_SLOT_COUNT = 3;

    /** Receives the shards whose new entries should commit as soon as possible, at a cost in CPU. */
    public interface PriorityListener {
        void prioritizeEntries(int shard, boolean hasBacklog);
    }

    /** An item that had a conflict at a participant of this loop. */
    public static final class Contention {
        public final PipelinedItem pipelined = new PipelinedItem();

        private final RetrySchedule schedule = new RetrySchedule();
        /** The hold time is per item, because deferrals shorten it and the distance to a quorum differs by shard. */
        private final HoldEstimate hold = new HoldEstimate();

        /** The time of the latest mark that a deferral could shorten. */
        private long trackedMarkNanos = Long.MIN_VALUE;
        /** When the vote of that mark became durable. */
        private long durableNanos;

        private long conflictCount;
        private long lastConflictMillis;
    }

    private final TimerWheel timers;
    private final RandomGenerator random;
    private int clientTimeoutMillis;
    private final Map<ItemKey, Contention> contentionByKey = new HashMap<>();
    private final Long2LongHashMap conflictMillisByPrefix = new Long2LongHashMap(-1);
    /** A superset of that map's keys, small enough to stay in the CPU cache. */
    private final BitSet prefixFilter = new BitSet();
    /** A superset of the keys of hot items. They are few, so this filter stays sparse under random conflicts. */
    private final BitSet hotPrefixFilter = new BitSet();

    private final Clock clock;
    private final HoldEstimate ordinaryHold = new HoldEstimate();
    private double targetDeferralMillis;
    private PriorityListener priorityListener = (_, _) -> {};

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
        long nowNanos = clock.getNanos();
        (hotItem == null ? ordinaryHold : hotItem.hold).recordHold(markNanos, nowNanos);
        if (hotItem != null && hotItem.trackedMarkNanos == markNanos) {
            double error = (hotItem.durableNanos < nowNanos - TOLERATED_WAIT_NANOS ? 1 : 0) - TARGET_WAITING_SHARE;
            targetDeferralMillis =
                    Math.clamp(targetDeferralMillis + DEFERRAL_STEP_MILLIS * error, 0, MAX_DEFERRAL_MILLIS);
        }
    }

    /** Lets the mark of {@code markNanos} adjust the deferral, and returns the action to run when its vote is durable. */
    public Runnable trackMark(Contention hotItem, long markNanos) {
        hotItem.trackedMarkNanos = markNanos;
        hotItem.durableNanos = Long.MAX_VALUE;
        return () -> {
            if (hotItem.trackedMarkNanos == markNanos) {
                hotItem.durableNanos = clock.getNanos();
            }
        };
    }

    /**
     * Returns by how much to delay a first Prepare of {@code hotItem}, so that the attempt's other votes are known to be
     * durable by the time that this one is. A retry's delay ends at its slot, which removes the jitter of its path. The
     * result is 0 for a writer that would then still meet the mark of {@code markNanos}, so that it is rejected now.
     */
    public long computeDeferralNanos(Contention hotItem, int writerId, OptionalLong markNanos) {
        double nowMillis = clock.getNanos() / 1e6;
        double plannedMillis = getPlannedDeferralMillis();
        double dueMillis = hotItem.schedule
                .findSlot(writerId, nowMillis, 2 * plannedMillis)
                .orElse(nowMillis + plannedMillis);
        if (markNanos.isPresent()) {
            Hold hold = computeHold(hotItem);
            if (dueMillis < markNanos.getAsLong() / 1e6 + hold.meanMillis() - 2 * hold.jitterMillis()) {
                return 0;
            }
        }
        return Math.max(0, Math.round((dueMillis - nowMillis) * 1e6));
    }

    /** Returns whether so many slots will be outstanding in {@code delayNanos} that the item has no idle time to spare. */
    public boolean hasBacklog(Contention hotItem, long delayNanos) {
        // The slot at which a deferral ends counts too.
        return hotItem.schedule.countSlotsAfter((clock.getNanos() + delayNanos) / 1e6 - 1) >= MIN_BACKLOG_SLOT_COUNT;
    }

    public void setPriorityListener(PriorityListener listener) {
        priorityListener = listener;
    }

    /** A new vote in the log of {@code shard} has marked {@code hotItem}. */
    public void requestPriority(int shard, Contention hotItem) {
        priorityListener.prioritizeEntries(shard, hasBacklog(hotItem, 0));
    }

    private double getPlannedDeferralMillis() {
        return targetDeferralMillis < MIN_DEFERRAL_MILLIS ? 0 : targetDeferralMillis;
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

    public void setClientTimeoutMillis(int millis) {
        clientTimeoutMillis = millis;
    }
}
