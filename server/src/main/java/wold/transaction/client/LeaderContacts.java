package wold.transaction.client;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import wold.routing.Router;

/**
 * Tracks which shards' leaders answer one loop's requests, and paces a shard's transactions during its failover. They wait
 * at the gateway, except for one probe per interval, and each outcome from the new leader releases two more. The backlog
 * would otherwise delay the votes and acknowledgements on the same links (journal/site-loss-at-peak.md).
 */
final class LeaderContacts {
    private static final int PROBE_INTERVAL_MILLIS = 100;

    /** Doubles the transactions in each round trip, as the new leader's admission window does. */
    private static final int CREDITS_PER_OUTCOME = 2;

    /** The pacing ends this long after the new leader's first answer. */
    private static final int SLOW_START_MILLIS = 800;

    private static final class Failover {
        long nextProbeMillis = Long.MIN_VALUE;
        long endMillis = Long.MAX_VALUE;
        int creditCount;
    }

    private final Router router;
    private final long[] answerMillisByShard;
    private final int[] leaderIdByShard;
    private final @Nullable Failover[] failoverByShard;

    LeaderContacts(Router router) {
        this.router = router;
        int groupCount = router.getShardCount() + 1;
        answerMillisByShard = new long[groupCount];
        leaderIdByShard = new int[groupCount];
        failoverByShard = new Failover[groupCount];
        Arrays.fill(answerMillisByShard, Long.MIN_VALUE);
    }

    /** {@code leaderId} has answered as the serving leader of {@code shard}. */
    void recordAnswer(int shard, int leaderId, boolean isRefusal, long nowMillis) {
        router.recordLeader(shard, leaderId);
        answerMillisByShard[shard] = nowMillis;
        leaderIdByShard[shard] = leaderId;
        Failover failover = failoverByShard[shard];
        if (failover != null) {
            failover.endMillis = Math.min(failover.endMillis, nowMillis + SLOW_START_MILLIS);
            failover.creditCount += isRefusal ? 0 : CREDITS_PER_OUTCOME;
        }
    }

    boolean hasAnsweredSince(int shard, long millis) {
        return answerMillisByShard[shard] > millis;
    }

    /** Returns whether a transaction may be sent to {@code targetId} now, and if so counts it. */
    boolean tryAcquireTransmission(int shard, int targetId, long nowMillis) {
        Failover failover = failoverByShard[shard];
        if (failover != null && nowMillis >= failover.endMillis) {
            failover = null;
            failoverByShard[shard] = null;
        }
        if (failover == null) {
            if (targetId == leaderIdByShard[shard] || !router.isLeaderless(shard)) {
                return true;
            }
            failover = new Failover();
            failoverByShard[shard] = failover;
        }
        if (nowMillis >= failover.nextProbeMillis) {
            failover.nextProbeMillis = nowMillis + PROBE_INTERVAL_MILLIS;
            failover.creditCount++;
        }
        if (failover.creditCount == 0) {
            return false;
        }
        failover.creditCount--;
        return true;
    }

    /** Returns the credit of a transmission that was redirected to a known leader. */
    void releaseTransmission(int shard) {
        Failover failover = failoverByShard[shard];
        if (failover != null) {
            failover.creditCount++;
        }
    }
}
