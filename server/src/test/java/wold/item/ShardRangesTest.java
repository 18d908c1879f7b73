package wold.item;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.runtime.KeyRange;

class ShardRangesTest {
    /** Stored items of the earlier releases are in the shards of this formula. */
    @Test
    void assignsEqualRangesAsEarlierReleasesDid() {
        for (int shardCount : List.of(1, 2, 3, 7, 120, 1024, ShardRanges.MAX_SHARD_COUNT)) {
            ShardRanges ranges = ShardRanges.createEqual(shardCount);
            assertThat(ranges.getMetadataShard()).isEqualTo(shardCount);
            for (int shard = 0; shard < shardCount; shard++) {
                HashRange range = ranges.getRange(shard);
                for (long hash : List.of(range.start(), range.end() - 1)) {
                    assertThat((hash * shardCount) >>> Integer.SIZE).isEqualTo(shard);
                    assertThat(ranges.getShardOfHash((int) hash)).isEqualTo(shard);
                }
            }
        }
    }

    @Test
    void routesAndEncodesUnequalRangesWithShuffledIds() {
        var random = new Random(1);
        for (int tableIndex = 0; tableIndex < 300; tableIndex++) {
            long[] starts = LongStream.concat(
                            LongStream.of(0), random.longs(random.nextInt(40), 0, 1L << random.nextInt(1, 33)))
                    .distinct()
                    .sorted()
                    .toArray();
            List<Integer> ids = new ArrayList<>(
                    IntStream.rangeClosed(0, starts.length).boxed().toList());
            Collections.shuffle(ids, random);
            int metadataShard = ids.removeLast();
            var original = new ShardRanges(
                    starts, ids.stream().mapToInt(Integer::intValue).toArray(), metadataShard);
            var writer = new ByteWriter(0);
            original.writeTo(writer);
            ShardRanges ranges = ShardRanges.readFrom(new ByteReader(writer.toByteArray()), 5);

            assertThat(ranges).isEqualTo(original);
            assertThat(ranges.streamDataShards()).isSorted().containsExactlyInAnyOrderElementsOf(ids);
            assertThat(ranges.getShardOfKey(KeyLayout.createHashBound(KeyLayout.METADATA_TABLE_ID, 5)))
                    .isEqualTo(metadataShard);
            for (int index = 0; index < starts.length; index++) {
                long end = index + 1 < starts.length ? starts[index + 1] : HashRange.HASH_COUNT;
                for (long hash : List.of(starts[index], random.nextLong(starts[index], end), end - 1)) {
                    assertThat(ranges.getShardOfHash((int) hash))
                            .as("hash=%d of %s", hash, ranges)
                            .isEqualTo(ids.get(index));
                }
            }
        }
    }

    @Test
    void rejectsGapsEmptyRangesAndRepeatedIds() {
        assertThatThrownBy(() -> new ShardRanges(new long[] {1, 5}, new int[] {0, 1}, 2))
                .hasMessageContaining("begin with 0");
        assertThatThrownBy(() -> new ShardRanges(new long[] {0, 0}, new int[] {0, 1}, 2))
                .hasMessageContaining("shard=0 is empty");
        assertThatThrownBy(() -> new ShardRanges(new long[] {0, 5}, new int[] {0, 1}, 1))
                .hasMessageContaining("shard=1 is repeated");
        assertThatThrownBy(() -> new ShardRanges(new long[] {0, 5}, new int[] {0, 3}, 1))
                .hasMessageContaining("not from 0 to 2");
    }

    @Test
    void containsKeysUpToItsBounds() {
        var range = new HashRange(10, 20);
        KeyRange keys = range.createKeyRange(7);
        assertThat(range.containsKeys(keys)).isTrue();
        assertThat(range.containsKeys(new KeyRange(keys.start(), KeyRange.getSuccessor(keys.end()))))
                .isFalse();
        assertThat(range.containsKeys(new HashRange(9, 20).createKeyRange(7))).isFalse();
    }
}
