package wold.transaction.contention;

import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import wold.item.KeyLayout;
import wold.time.TimerWheel;
import wold.transaction.support.ChainedTable;
import wold.transaction.support.TransactionStatistics;

/** One loop's memory of recent conflicts, from which it finds hot items and spaces the retries of their writers. */
public final class ContentionTracker {
    /** The longest time for which a rejected writer of a pipelined item keeps condition checks from marking it. */
    public static final int MAX_RESERVATION_MILLIS = 500;

    private static final int MAX_TRACKED_ITEMS = 10_000;
    private static final int FILTER_INDEX_BITS = 15;
    private static final int RETENTION_MILLIS = 10_000;
    private static final int SWEEP_MILLIS = 1_000;
    private static final int REPORTED_KEY_COUNT = 10;

    /** A writer whose retry would be later than this returns after this long, plus a random delay of the same range. */
    private static final int MAX_BACKLOG_MILLIS = 1_000;

    /** An item that had a conflict at a participant of this loop. */
    public static final class Contention {
        public final PipelinedItem pipelined = new PipelinedItem();

        private long conflictCount;
        private long lastConflictMillis;

        /** The earliest time for a retry that keeps its distance from those of the writers that were rejected before. */
        private long nextRetryMillis = Long.MIN_VALUE;
    }

    private final TimerWheel timers;
    private final RandomGenerator random;
    private final int hotConflictCount;
    private final Map<ItemKey, Contention> contentionByKey = new HashMap<>();

    /** A superset of the key prefixes of hot items, small enough to stay in the CPU cache. */
    private final BitSet hotPrefixFilter = new BitSet();

    /** An item is hot from its {@code hotConflictCount}th conflict. */
    public ContentionTracker(TimerWheel timers, RandomGenerator random, int hotConflictCount) {
        this.timers = timers;
        this.random = random;
        this.hotConflictCount = hotConflictCount;
        timers.scheduleTask(SWEEP_MILLIS, this::removeExpired);
    }

    /** Returns the state of the item if its conflicts here make it hot. */
    public @Nullable Contention findHotItem(byte[] key) {
        if (hotConflictCount == 0) {
            return recordConflicts(key, 0);
        }
        Contention contention = hotPrefixFilter.get(getFilterBit(key)) ? contentionByKey.get(new ItemKey(key)) : null;
        return contention != null && contention.conflictCount >= hotConflictCount ? contention : null;
    }

    /**
     * Records a conflict, and returns the time until the writer's retry should reach the item.
     *
     * @param minDelayMillis the least such time
     * @param spacingMillis by how much the retry of the next rejected writer should follow this one
     */
    public int planRetry(byte[] key, int minDelayMillis, int spacingMillis) {
        Contention contention = recordConflicts(key, 1);
        long nowMillis = timers.getNowMillis();
        if (contention.nextRetryMillis > nowMillis + MAX_BACKLOG_MILLIS) {
            return MAX_BACKLOG_MILLIS + random.nextInt(MAX_BACKLOG_MILLIS);
        }
        long retryMillis = Math.max(nowMillis + Math.max(1, minDelayMillis), contention.nextRetryMillis);
        contention.nextRetryMillis = retryMillis + spacingMillis;
        return (int) (retryMillis - nowMillis);
    }

    /** Successive shared marks could starve a writer, so its rejection reserves the item for {@code lengthMillis}, within a limit. */
    public void reserveForWriter(byte[] key, int lengthMillis) {
        recordConflicts(key, hotConflictCount)
                .pipelined
                .reserveUntil(timers.getNowMillis() + Math.min(lengthMillis, MAX_RESERVATION_MILLIS));
    }

    /** Keeps {@code hotItem} hot: a record or a final vote would have met the mark of its predecessor. */
    public void recordAvoidedConflict(Contention hotItem) {
        hotItem.lastConflictMillis = timers.getNowMillis();
    }

    /** Reads the filter sequentially, which costs less than a cache miss in each lookup. */
    public int prefetchFilters() {
        return hotPrefixFilter.cardinality();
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

    private Contention recordConflicts(byte[] key, int count) {
        Contention contention = contentionByKey.size() < MAX_TRACKED_ITEMS
                ? contentionByKey.computeIfAbsent(new ItemKey(key), _ -> new Contention())
                : contentionByKey.getOrDefault(new ItemKey(key), new Contention());
        contention.lastConflictMillis = timers.getNowMillis();
        contention.conflictCount += count;
        if (contention.conflictCount >= hotConflictCount) {
            hotPrefixFilter.set(getFilterBit(key));
        }
        return contention;
    }

    private static int getFilterBit(byte[] key) {
        return ChainedTable.mixBits(KeyLayout.getPrefix(key)) >>> (Integer.SIZE - FILTER_INDEX_BITS);
    }

    private void removeExpired() {
        long oldestMillis = timers.getNowMillis() - RETENTION_MILLIS;
        contentionByKey.values().removeIf(contention -> contention.lastConflictMillis < oldestMillis);
        hotPrefixFilter.clear();
        contentionByKey.forEach((key, contention) -> {
            contention.pipelined.halveCounts();
            if (contention.conflictCount >= hotConflictCount) {
                hotPrefixFilter.set(getFilterBit(key.bytes()));
            }
        });
        timers.scheduleTask(SWEEP_MILLIS, this::removeExpired);
    }
}
