package wold.item;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.codec.DecodingException;

/**
 * The range table: the data shard that owns each hash, and the id of the metadata group. Immutable.
 *
 * <p>The ids of all groups are the numbers below {@link #getGroupCount}, in any order of their ranges. A <em>range
 * index</em> counts the data shards in hash order. An <em>ordinal</em> counts the initial ones in id order. The child of a split gets the next id, and
 * becomes a data shard with the next ordinal once its range is published.
 */
public final class ShardRanges {
    /** Each id must fit a message address, and its successor a storage key's prefix. */
    public static final int MAX_SHARD_COUNT = 65_534;

    private static final int BUCKETS_PER_SHARD = 4;
    private static final char SEVERAL_SHARDS = Character.MAX_VALUE;

    /** By range index, and then {@link HashRange#HASH_COUNT}. */
    private final long[] startHashes;

    private final int[] shardByRangeIndex;
    private final int[] rangeIndexByShard;
    private final int metadataShard;
    private final int[] shardByOrdinal;

    /** In the order of their children, which have the highest ids. */
    private final List<ShardSplit> splits;

    /** The owners of equal parts of the hash space. Only a part that contains a boundary needs a search. */
    private final char[] shardByBucket;

    /**
     * Throws {@link IllegalArgumentException} unless the ranges cover the hash space and the ids have no gap.
     *
     * @param startHashes the first hash of each of {@code shards}, ascending from 0
     */
    public ShardRanges(long[] startHashes, int[] shards, int metadataShard) {
        this(startHashes, shards, metadataShard, List.of());
    }

    public ShardRanges(long[] startHashes, int[] shards, int metadataShard, List<ShardSplit> splits) {
        checkShardCount(shards.length);
        if (startHashes.length != shards.length || startHashes[0] != 0) {
            throw new IllegalArgumentException(
                    "startHashes must begin with 0 and have shardCount=" + shards.length + " elements");
        }
        this.startHashes = Arrays.copyOf(startHashes, shards.length + 1);
        this.startHashes[shards.length] = HashRange.HASH_COUNT;
        this.metadataShard = metadataShard;
        shardByRangeIndex = shards.clone();
        shardByOrdinal = Arrays.stream(shards).sorted().toArray();
        splits.stream()
                .filter(ShardSplit::isPublished)
                .forEach(split -> shardByOrdinal[split.ordinal()] = split.child());
        this.splits = List.copyOf(splits);
        rangeIndexByShard = new int
                [shards.length
                        + 1
                        + (int) splits.stream()
                                .filter(split -> !split.isPublished())
                                .count()];
        Arrays.fill(rangeIndexByShard, -1);
        for (int index = 0; index <= shards.length; index++) {
            int shard = index < shards.length ? shards[index] : metadataShard;
            if (shard < 0 || shard >= rangeIndexByShard.length || rangeIndexByShard[shard] >= 0) {
                throw new IllegalArgumentException(
                        "shard=" + shard + " is repeated or not from 0 to " + (rangeIndexByShard.length - 1));
            }
            if (index > 0 && this.startHashes[index] <= this.startHashes[index - 1]) {
                throw new IllegalArgumentException("the range of shard=" + shards[index - 1] + " is empty");
            }
            rangeIndexByShard[shard] = index;
        }
        shardByBucket = new char[BUCKETS_PER_SHARD * shards.length];
        for (int bucket = 0, index = 0; bucket < shardByBucket.length; bucket++) {
            while (this.startHashes[index + 1] <= KeyLayout.getPartStart(bucket, shardByBucket.length)) {
                index++;
            }
            boolean hasOneShard =
                    KeyLayout.getPartStart(bucket + 1, shardByBucket.length) <= this.startHashes[index + 1];
            shardByBucket[bucket] = hasOneShard ? (char) shards[index] : SEVERAL_SHARDS;
        }
    }

    /** Returns the table of a new cluster, and of a map before format 4: equal ranges in id order, then the metadata group. */
    public static ShardRanges createEqual(int shardCount) {
        checkShardCount(shardCount);
        return new ShardRanges(
                IntStream.range(0, shardCount)
                        .mapToLong(shard -> KeyLayout.getPartStart(shard, shardCount))
                        .toArray(),
                IntStream.range(0, shardCount).toArray(),
                shardCount);
    }

    private static void checkShardCount(int shardCount) {
        if (shardCount < 1 || shardCount > MAX_SHARD_COUNT) {
            throw new IllegalArgumentException("shardCount=" + shardCount + " must be from 1 to " + MAX_SHARD_COUNT);
        }
    }

    public int getDataShardCount() {
        return shardByRangeIndex.length;
    }

    /** Returns the number of Raft groups, which is the length of an array by id. */
    public int getGroupCount() {
        return rangeIndexByShard.length;
    }

    public int getMetadataShard() {
        return metadataShard;
    }

    public boolean isDataShard(int shard) {
        return shard >= 0 && shard < getGroupCount() && shard != metadataShard && rangeIndexByShard[shard] >= 0;
    }

    /** Returns whether requests can address {@code shard}, which excludes the unpublished child of a split. */
    public boolean isPublished(int shard) {
        return shard == metadataShard || isDataShard(shard);
    }

    public boolean isAbandoned(int shard) {
        ShardSplit split = findSplit(shard);
        return split != null && split.phase() == ShardSplit.Phase.ABANDONED;
    }

    /** Returns the ids of the groups that have replicas, in ascending order. */
    public IntStream streamGroups() {
        return IntStream.range(0, getGroupCount()).filter(shard -> !isAbandoned(shard));
    }

    /** Returns the ids of the data shards in the order of their ordinals. */
    public IntStream streamDataShards() {
        return Arrays.stream(shardByOrdinal);
    }

    public int getShardOfOrdinal(int ordinal) {
        return shardByOrdinal[ordinal];
    }

    public List<ShardSplit> getSplits() {
        return splits;
    }

    public List<ShardSplit> listUnfinishedSplits() {
        return splits.stream().filter(ShardSplit::isUnfinished).toList();
    }

    /** Returns the split that creates {@code child}; null for an initial or unknown group. */
    public @Nullable ShardSplit findSplit(int child) {
        int index = child - (getGroupCount() - splits.size());
        return index >= 0 && index < splits.size() ? splits.get(index) : null;
    }

    /** Returns the hashes that the child got, including those that it has given away since. */
    public HashRange getTransferredRange(ShardSplit split) {
        if (!split.isPublished()) {
            return new HashRange(split.splitHash(), getRange(split.parent()).end());
        }
        int index = rangeIndexByShard[split.child()] + 1;
        while (index < getDataShardCount() && isPublishedAfter(findSplit(shardByRangeIndex[index]), split)) {
            index++;
        }
        return new HashRange(split.splitHash(), startHashes[index]);
    }

    private static boolean isPublishedAfter(@Nullable ShardSplit split, ShardSplit other) {
        return split != null && split.ordinal() > other.ordinal();
    }

    /** Adds {@code split}, whose child must have the next id, or replaces another phase of it. */
    public ShardRanges withSplit(ShardSplit split) {
        List<ShardSplit> newSplits = new ArrayList<>(splits);
        if (split.child() == getGroupCount()) {
            newSplits.add(split);
        } else {
            newSplits.replaceAll(other -> other.child() == split.child() ? split : other);
        }

        Map<Long, Integer> shardByStartHash = new TreeMap<>();
        streamDataShards().forEach(shard -> shardByStartHash.put(getRange(shard).start(), shard));
        if (split.isPublished()) {
            shardByStartHash.put(split.splitHash(), split.child());
        }
        return new ShardRanges(
                shardByStartHash.keySet().stream().mapToLong(Long::longValue).toArray(),
                shardByStartHash.values().stream().mapToInt(Integer::intValue).toArray(),
                metadataShard,
                newSplits);
    }

    public int getShardOfRangeIndex(int rangeIndex) {
        return shardByRangeIndex[rangeIndex];
    }

    /** The metadata group follows the last range. */
    public int getRangeIndex(int shard) {
        return rangeIndexByShard[shard];
    }

    public HashRange getRange(int shard) {
        if (!isDataShard(shard)) {
            return HashRange.EMPTY;
        }
        int index = rangeIndexByShard[shard];
        return new HashRange(startHashes[index], startHashes[index + 1]);
    }

    /** Returns the shard of a key, or of a range bound, of at least {@link KeyLayout#PREFIX_BYTES} bytes. */
    public int getShardOfKey(byte[] key) {
        return getShardOfPrefix(KeyLayout.getPrefix(key));
    }

    public int getShardOfPrefix(long prefix) {
        return KeyLayout.isMetadataPrefix(prefix) ? metadataShard : getShardOfHash((int) prefix);
    }

    public int getShardOfToken(Digest token) {
        return getShardOfHash(KeyLayout.getTokenHash(token));
    }

    public int getShardOfHash(int hash) {
        char shard = shardByBucket[KeyLayout.getPartIndex(hash, shardByBucket.length)];
        if (shard != SEVERAL_SHARDS) {
            return shard;
        }
        int index = Arrays.binarySearch(startHashes, Integer.toUnsignedLong(hash));
        return shardByRangeIndex[index >= 0 ? index : -index - 2];
    }

    /** Writes the lengths of the ranges and the differences of the ids, which compress well. */
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(getGroupCount()).writeVarint(splits.size());
        splits.forEach(split -> split.writeTo(writer));
        writer.writeVarint(getDataShardCount()).writeVarint(metadataShard);
        int previousShard = 0;
        for (int index = 0; index < getDataShardCount(); index++) {
            writer.writeVarint(index == 0 ? 0 : startHashes[index] - startHashes[index - 1])
                    .writeVarint(Math.floorMod(shardByRangeIndex[index] - previousShard, getGroupCount()));
            previousShard = shardByRangeIndex[index];
        }
    }

    public static ShardRanges readFrom(ByteReader reader, int formatVersion) {
        int groupCount = reader.readVarint();
        List<ShardSplit> splits = IntStream.range(groupCount - reader.readCount(), groupCount)
                .mapToObj(child -> ShardSplit.readFrom(reader, child, formatVersion))
                .toList();
        int[] shards = new int[reader.readCount()];
        long[] startHashes = new long[shards.length];
        int metadataShard = reader.readVarint();
        for (int index = 0; index < shards.length; index++) {
            startHashes[index] = (index == 0 ? 0 : startHashes[index - 1]) + reader.readVarlong();
            shards[index] = ((index == 0 ? 0 : shards[index - 1]) + reader.readVarint()) % Math.max(1, groupCount);
        }
        try {
            return new ShardRanges(startHashes, shards, metadataShard, splits);
        } catch (IllegalArgumentException exception) {
            throw new DecodingException("invalid range table: " + exception.getMessage());
        }
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof ShardRanges ranges
                && Arrays.equals(startHashes, ranges.startHashes)
                && Arrays.equals(shardByRangeIndex, ranges.shardByRangeIndex)
                && splits.equals(ranges.splits);
    }

    @Override
    public int hashCode() {
        return 31 * Arrays.hashCode(startHashes) + Arrays.hashCode(shardByRangeIndex);
    }

    @Override
    public String toString() {
        return "ShardRanges[bounds=%s, shards=%s, metadataShard=%d]"
                .formatted(Arrays.toString(startHashes), Arrays.toString(shardByRangeIndex), metadataShard);
    }
}
