package wold.trace;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.Hashing;
import wold.item.KeyLayout;

/**
 * Finds the partitions with the most requests at one loop's leaders, in windows of {@link #WINDOW_SECONDS}. A partition holds a
 * slot until the requests of others have decremented its weight to 0, and a decrement gets exponentially less likely as the weight
 * grows. A count omits the requests from before its partition got the slot, so it is a lower bound.
 */
public final class BusyKeys {
    public static final int WINDOW_SECONDS = 10;

    private static final int SLOT_COUNT = 4096;

    /** A partition with fewer requests is not reported, so that most keys are never retained. */
    private static final int MIN_REPORTED_COUNT = 8;

    private static final int MAX_REPORTED_KEYS = 20;

    /** {@code key} is that of one request to the partition, from {@link TracedKeys#limitKey}. */
    public record Entry(byte[] key, int requestCount) {}

    /** Two words for each slot: a key prefix, and its count above its weight. Empty until the first request. */
    private long[] slots = new long[0];

    private final Map<Integer, byte[]> keysByOffset = new HashMap<>();
    private List<Entry> lastWindowEntries = List.of();
    private long windowIndex;
    private long collisionCount;

    /** Ignores index entries. */
    public void countRequest(byte[] key) {
        if (KeyLayout.isIndexEntry(key)) {
            return;
        }
        if (slots.length == 0) {
            slots = new long[2 * SLOT_COUNT];
        }
        long prefix = KeyLayout.getPrefix(key);
        // Two busy partitions that share a slot get different ones in the next window.
        int offset = 2 * (Hashing.hash(prefix + windowIndex) & (SLOT_COUNT - 1));
        int weight = (int) slots[offset + 1];
        if (slots[offset] == prefix || weight == 0) {
            long count = (slots[offset] == prefix ? getCount(offset) : 0) + 1L;
            slots[offset] = prefix;
            slots[offset + 1] = count << Integer.SIZE | (weight + 1);
            if (count == MIN_REPORTED_COUNT) {
                keysByOffset.put(offset, TracedKeys.limitKey(key));
            }
        } else if (Integer.numberOfTrailingZeros(Hashing.hash(++collisionCount)) >= weight - 1) {
            slots[offset + 1]--;
        }
    }

    /** Ends the window if {@code nowMillis} is in a later one. Call it on every tick. */
    public void advanceTime(long nowMillis) {
        long newWindowIndex = nowMillis / (WINDOW_SECONDS * 1000);
        if (newWindowIndex == windowIndex) {
            return;
        }
        windowIndex = newWindowIndex;
        lastWindowEntries = keysByOffset.entrySet().stream()
                .map(slot -> new Entry(slot.getValue(), getCount(slot.getKey())))
                .filter(entry -> entry.requestCount() >= MIN_REPORTED_COUNT)
                .sorted(Comparator.comparingInt(Entry::requestCount).reversed())
                .limit(MAX_REPORTED_KEYS)
                .toList();
        keysByOffset.clear();
        Arrays.fill(slots, 0);
    }

    /** Returns the busiest partitions of the last complete window, the busiest first. */
    public List<Entry> getEntries() {
        return lastWindowEntries;
    }

    private int getCount(int offset) {
        return (int) (slots[offset + 1] >>> Integer.SIZE);
    }
}
