package wold.node;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import wold.item.Digest;
import wold.transaction.client.Database;
import wold.transaction.protocol.Result;

/** Looks up a fixed sample of tokens, because a node without replicas has no other way to know whether shards have leaders. */
final class LeaderProbe {
    private static final int SAMPLE_COUNT = 16;
    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** One failure may be a failover. */
    private static final int MIN_FAILURE_COUNT = 2;

    private final Database database;
    private final int[] failureCounts = new int[SAMPLE_COUNT];
    private long nextProbeNanos = Long.MIN_VALUE;

    LeaderProbe(Database database) {
        this.database = database;
    }

    void tick(long nowNanos) {
        if (nowNanos >= nextProbeNanos) {
            nextProbeNanos = nowNanos + INTERVAL_NANOS;
            for (int index = 0; index < SAMPLE_COUNT; index++) {
                sendProbe(index);
            }
        }
    }

    /** Returns whether a quarter of the sample has no leader. The outage of a few shards must not stop all gateways. */
    boolean lacksLeaders() {
        return Arrays.stream(failureCounts)
                        .filter(count -> count >= MIN_FAILURE_COUNT)
                        .count()
                >= SAMPLE_COUNT / 4;
    }

    private void sendProbe(int index) {
        // Multiples of the golden ratio are spread evenly over the shards.
        database.describeTransaction(new Digest(index * 0x9E3779B97F4A7C15L, 1), result -> {
            boolean hasFailed = result instanceof Result.Refused refused && refused.cause() != Result.Cause.CAPACITY;
            failureCounts[index] = hasFailed ? failureCounts[index] + 1 : 0;
        });
    }
}
