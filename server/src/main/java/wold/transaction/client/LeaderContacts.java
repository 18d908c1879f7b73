package wold.transaction.client;

import java.util.Arrays;
import wold.routing.Router;

/**
 * Tracks which shards' leaders answer one loop's requests. During an election, a shard's transactions wait at the gateway,
 * except for one probe per interval. The backlog would otherwise delay the votes on the links between the surviving
 * replicas, and be sent again after each redirect (journal/site-loss-at-peak.md).
 */
final class LeaderContacts {
    static final int PROBE_INTERVAL_MILLIS = 100;

    private static final long NO_ELECTION = Long.MIN_VALUE;

    private final Router router;
    private long[] answerMillisByShard = {};
    private long[] nextProbeMillisByShard = {};
    private int[] leaderIdByShard = {};

    LeaderContacts(Router router) {
        this.router = router;
    }

    /** Must precede every other call for {@code shard}. */
    void addShard(int shard) {
        int oldCount = leaderIdByShard.length;
        if (shard < oldCount) {
            return;
        }
        int groupCount = Math.max(shard + 1, router.getRanges().getGroupCount());
        answerMillisByShard = Arrays.copyOf(answerMillisByShard, groupCount);
        nextProbeMillisByShard = Arrays.copyOf(nextProbeMillisByShard, groupCount);
        leaderIdByShard = Arrays.copyOf(leaderIdByShard, groupCount);
        Arrays.fill(answerMillisByShard, oldCount, groupCount, Long.MIN_VALUE);
        Arrays.fill(nextProbeMillisByShard, oldCount, groupCount, NO_ELECTION);
    }

    /** {@code leaderId} has answered as the serving leader of {@code shard}. */
    void recordAnswer(int shard, int leaderId, long nowMillis) {
        router.recordLeader(shard, leaderId);
        answerMillisByShard[shard] = nowMillis;
        leaderIdByShard[shard] = leaderId;
        recordElectionEnd(shard);
    }

    void recordElectionEnd(int shard) {
        nextProbeMillisByShard[shard] = NO_ELECTION;
    }

    boolean hasAnsweredSince(int shard, long millis) {
        return answerMillisByShard[shard] > millis;
    }

    /** Returns whether a transaction may be sent to {@code targetId} now, and counts it if it is a probe. */
    boolean tryAcquireTransmission(int shard, int targetId, long nowMillis) {
        if (targetId == leaderIdByShard[shard]
                || (nextProbeMillisByShard[shard] == NO_ELECTION && !router.isLeaderless(shard))) {
            return true;
        }
        if (nowMillis < nextProbeMillisByShard[shard]) {
            return false;
        }
        nextProbeMillisByShard[shard] = nowMillis + PROBE_INTERVAL_MILLIS;
        return true;
    }
}
