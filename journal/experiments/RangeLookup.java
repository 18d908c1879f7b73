import java.util.Random;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import wold.item.ShardRanges;

/** Prints the latency of one routing decision. Arguments: formula, equal or unequal; the shard count. */
public final class RangeLookup {
    private static final int LOOKUP_COUNT = 20_000_000;

    public static void main(String[] arguments) {
        int shardCount = Integer.parseInt(arguments[1]);
        long[] startHashes = LongStream.concat(LongStream.of(0), new Random(1).longs(1, 1L << 32))
                .distinct()
                .limit(shardCount)
                .sorted()
                .toArray();
        IntUnaryOperator findShard = switch (arguments[0]) {
            case "formula" -> hash -> (int) ((Integer.toUnsignedLong(hash) * shardCount) >>> 32);
            case "equal" -> ShardRanges.createEqual(shardCount)::getShardOfHash;
            default -> new ShardRanges(startHashes, IntStream.range(0, shardCount).toArray(), shardCount)::getShardOfHash;
        };
        long bestNanos = Long.MAX_VALUE;
        int hash = 0;
        for (int round = 0; round < 4; round++) {
            long startNanos = System.nanoTime();
            for (int index = 0; index < LOOKUP_COUNT; index++) {
                // Each hash depends on the previous result, so lookups do not overlap.
                hash = (index + findShard.applyAsInt(hash)) * 0x9E3779B9;
            }
            bestNanos = Math.min(bestNanos, System.nanoTime() - startNanos);
        }
        System.out.printf("%s: %.1f ns (checksum %d)%n", arguments[0], (double) bestNanos / LOOKUP_COUNT, hash);
    }
}
