package wold.check;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import wold.item.ConflictMode;
import wold.item.Items;
import wold.item.KeyLayout;
import wold.item.KeySchema;
import wold.item.TableDefinition;
import wold.item.TableDefinition.KeyAttribute;
import wold.item.TableDefinition.KeyType;

/**
 * Draws the keys of two tables, named {@code partition/sort}, and remembers them in scan order. An item lists all of its writes, so the
 * keys are replaced by a new generation periodically. Thread-safe.
 */
final class KeySpace {
    static final int TABLE_COUNT = 2;

    private static final String SECOND_TABLE_PREFIX = "second-";
    private static final long GENERATION_NANOS = TimeUnit.SECONDS.toNanos(4);
    private static final int HOT_PARTITION_COUNT = 4;
    private static final int COLD_PARTITION_COUNT = 200;
    private static final int SORT_KEY_COUNT = 3;
    private static final double OLD_GENERATION_PROBABILITY = 0.15;
    private static final KeySchema SCHEMA = new KeySchema(new TableDefinition(
            KeyLayout.FIRST_USER_TABLE_ID,
            "check",
            new KeyAttribute("pk", KeyType.S),
            new KeyAttribute("sk", KeyType.S),
            0,
            false,
            null,
            false,
            ConflictMode.EXCLUSIVE));

    private final long startNanos = System.nanoTime();
    private final AtomicLong lastFreshIndex = new AtomicLong();
    private final List<NavigableMap<byte[], String>> keysByTable = Stream.<NavigableMap<byte[], String>>generate(
                    () -> new ConcurrentSkipListMap<>(Arrays::compareUnsigned))
            .limit(TABLE_COUNT)
            .toList();

    static int getTableIndex(String key) {
        return key.startsWith(SECOND_TABLE_PREFIX) ? 1 : 0;
    }

    static String getPartition(String key) {
        return key.substring(0, key.indexOf('/'));
    }

    static String getSortKey(String key) {
        return key.substring(key.indexOf('/') + 1);
    }

    /** Returns every key that the partition of {@code key} can hold, in ascending order. */
    static List<String> listPartitionKeys(String key) {
        var keys = new ArrayList<String>();
        for (int sortIndex = 0; sortIndex < SORT_KEY_COUNT; sortIndex++) {
            keys.add(getPartition(key) + "/" + sortIndex);
        }
        return keys;
    }

    String drawKey(boolean isHot) {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        long generation = (System.nanoTime() - startNanos) / GENERATION_NANOS;
        if (!isHot && random.nextDouble() < OLD_GENERATION_PROBABILITY) {
            generation = random.nextLong(generation + 1);
        }
        int partitionIndex = random.nextInt(isHot ? HOT_PARTITION_COUNT : COLD_PARTITION_COUNT);
        // The second table has one hot partition, so that its shard becomes a last agent.
        String partition = (partitionIndex % HOT_PARTITION_COUNT == 0 ? SECOND_TABLE_PREFIX : "")
                + (isHot ? "hot" : "cold")
                + partitionIndex;
        return registerKey(partition + "." + generation + "/" + random.nextInt(SORT_KEY_COUNT));
    }

    /** Returns a key of the second table that {@link #drawKey} never returns, in a partition of its own. */
    String createFreshKeyInSecondTable() {
        return registerKey(SECOND_TABLE_PREFIX + "fresh" + lastFreshIndex.incrementAndGet() + "/0");
    }

    /** Returns a key that {@link #drawKey} never returns, in a partition of its own. */
    String createFreshKey() {
        return registerKey("fresh" + lastFreshIndex.incrementAndGet() + "/0");
    }

    List<String> listKeys() {
        return keysByTable.stream().flatMap(keys -> keys.values().stream()).toList();
    }

    /** Returns a live view of the keys that a Scan reads after {@code key}. */
    Iterable<String> getKeysAfter(String key) {
        return keysByTable
                .get(getTableIndex(key))
                .tailMap(encodeKey(key), false)
                .values();
    }

    /** Compares in scan order. */
    static int compareKeys(String firstKey, String secondKey) {
        return Arrays.compareUnsigned(encodeKey(firstKey), encodeKey(secondKey));
    }

    private String registerKey(String key) {
        return keysByTable.get(getTableIndex(key)).computeIfAbsent(encodeKey(key), _ -> key);
    }

    private static byte[] encodeKey(String key) {
        return SCHEMA.encodeKey(Items.encode(Map.of("pk", getPartition(key), "sk", getSortKey(key))));
    }
}
