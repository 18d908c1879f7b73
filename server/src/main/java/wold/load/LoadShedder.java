package wold.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.function.IntUnaryOperator;
import org.agrona.collections.Int2ObjectHashMap;
import wold.runtime.LoopContext;

/**
 * Decides which requests one loop's gateway refuses. Each request draws one random rank, and is refused if that reaches the
 * {@link AdmissionLevel} of any node that it needs. The refused share is thus that of the most congested node, however
 * many nodes a transaction has.
 */
public final class LoadShedder {
    /** A level from this value on refuses nothing. */
    public static final double MAX_RANK = 1.7;

    /**
     * First attempts rank from 0 to 1, because they can still finish within the client's timeout. The gap keeps the
     * level's fluctuation away from them while retries alone exceed the capacity.
     */
    private static final double MIN_RETRY_RANK = 1.2;

    /** Fewer requests than this are not the cause of a delay, and refusing them would not reduce one. */
    public static final int MIN_IN_FLIGHT_COUNT = 32;

    private static final long REPORT_VALIDITY_NANOS = MILLISECONDS.toNanos(400);

    private record Report(double level, long expiryNanos) {}

    private final LoopContext context;
    private final int shardCount;
    private final IntUnaryOperator getLeaderId;
    private final Int2ObjectHashMap<Report> reportsByNodeId = new Int2ObjectHashMap<>();
    private double ownLevel = MAX_RANK;

    /** No request with this rank is admitted, whatever its keys are, so it is refused without being parsed. */
    private double commonLevel = MAX_RANK;

    private double lowestLevel = MAX_RANK;

    /** The rank of the request that is being dispatched. Otherwise 0, so the node's own requests are never refused. */
    private double currentRank;

    public LoadShedder(LoopContext context, int shardCount, IntUnaryOperator getLeaderId) {
        this.context = context;
        this.shardCount = shardCount;
        this.getLeaderId = getLeaderId;
    }

    /** Draws the rank of an unparsed request. If it returns true, the caller dispatches it and calls {@link #endRequest}. */
    public boolean beginRequest(boolean isRetry, int inFlightCount) {
        if (inFlightCount < MIN_IN_FLIGHT_COUNT) {
            return true;
        }
        double rank = isRetry
                ? context.random().nextDouble(MIN_RETRY_RANK, MAX_RANK)
                : context.random().nextDouble();
        currentRank = rank < commonLevel ? rank : 0;
        return rank < commonLevel;
    }

    public void endRequest() {
        currentRank = 0;
    }

    /** Returns whether any known level is below {@link #MAX_RANK}. */
    public boolean isShedding() {
        return lowestLevel < MAX_RANK;
    }

    public boolean admitsAllShards() {
        return currentRank <= lowestLevel;
    }

    /** Returns whether the current request may use {@code shard}. The metadata group is exempt. */
    public boolean admitsShard(int shard) {
        return admitsAllShards() || shard == shardCount || currentRank <= getShardLevel(shard);
    }

    public void recordLevel(int nodeId, double level) {
        reportsByNodeId.put(nodeId, new Report(level, context.clock().getNanos() + REPORT_VALIDITY_NANOS));
        lowestLevel = Math.min(lowestLevel, level);
    }

    double getOwnLevel() {
        return ownLevel;
    }

    /** Sets this node's level, and removes the expired reports of other nodes. */
    public void finishInterval(double newOwnLevel, long nowNanos) {
        ownLevel = Math.min(newOwnLevel, MAX_RANK);
        lowestLevel = ownLevel;
        commonLevel = ownLevel;
        reportsByNodeId.values().removeIf(report -> report.expiryNanos < nowNanos);
        if (reportsByNodeId.isEmpty()) {
            return;
        }
        for (Report report : reportsByNodeId.values()) {
            lowestLevel = Math.min(lowestLevel, report.level);
        }
        double highestLevel = 0;
        for (int shard = 0; shard < shardCount && highestLevel < ownLevel; shard++) {
            highestLevel = Math.max(highestLevel, getShardLevel(shard));
        }
        commonLevel = Math.min(ownLevel, highestLevel);
    }

    private double getShardLevel(int shard) {
        Report report = reportsByNodeId.get(getLeaderId.applyAsInt(shard));
        return report == null ? MAX_RANK : report.level;
    }
}
