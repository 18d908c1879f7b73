package wold.tools.bench.audit;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Tests whether signed quantities cancel for every key, in constant memory and in any order. All sums are linear, so
 * checksums of different threads and machines can be added. Errors in several keys cancel only if their 64-bit hashes
 * do; an error in one key is always detected, and that key is recovered if it is alone in its bucket.
 *
 * @param sums for each bucket: the sum of the quantities, of quantity times key, and of quantity times hash
 */
public record Checksum(long[] sums) {
    private static final int BUCKET_COUNT = 256;
    private static final int BUCKET_SIZE = 3;

    /** The keys of one bucket whose quantities do not cancel. {@code key} is -1 if it cannot be recovered. */
    record Difference(long key, long quantity) {}

    static Checksum createEmpty() {
        return new Checksum(new long[BUCKET_COUNT * BUCKET_SIZE]);
    }

    void add(int key, long quantity) {
        add(key, quantity, 0);
    }

    /** Adds a quantity that cancels only against one with the same {@code key} and {@code contentHash}. */
    void add(int key, long quantity, long contentHash) {
        int offset = BUCKET_SIZE * Math.floorMod(key, BUCKET_COUNT);
        sums[offset] += quantity;
        sums[offset + 1] += quantity * key;
        sums[offset + 2] += quantity * hashKey(key, contentHash);
    }

    /** Odd, so that no non-zero multiple of it is zero. */
    private static long hashKey(long key, long contentHash) {
        return Hashing.komihash5_0().hashLongLongToLong(key, contentHash) | 1;
    }

    void merge(Checksum other) {
        for (int index = 0; index < sums.length; index++) {
            sums[index] += other.sums[index];
        }
    }

    /** {@code hasContent} says whether quantities were added with a content hash, which cannot be recomputed here. */
    List<Difference> listDifferences(boolean hasContent) {
        return IntStream.range(0, BUCKET_COUNT)
                .map(bucket -> bucket * BUCKET_SIZE)
                .filter(offset -> (sums[offset] | sums[offset + 1] | sums[offset + 2]) != 0)
                .mapToObj(offset -> new Difference(recoverKey(offset, hasContent), sums[offset]))
                .toList();
    }

    private long recoverKey(int offset, boolean hasContent) {
        long quantity = sums[offset];
        if (quantity == 0) {
            return -1;
        }
        long key = sums[offset + 1] / quantity;
        boolean alone = hasContent ? Math.abs(quantity) == 1 : sums[offset + 2] == quantity * hashKey(key, 0);
        return alone ? key : -1;
    }
}
