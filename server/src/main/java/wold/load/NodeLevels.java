package wold.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static wold.load.AdmissionPolicy.MAX_RANK;

import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import org.agrona.collections.Int2ObjectHashMap;
import wold.item.ShardRanges;
import wold.runtime.LoopContext;

/** The {@link AdmissionLevel}s that one loop knows: that of its own node, and those that other nodes have reported. */
public final class NodeLevels {

    private static final long REPORT_VALIDITY_NANOS = MILLISECONDS.toNanos(400);

    private record Report(double level, long expiryNanos) {}

    private final LoopContext context;
    private final Supplier<ShardRanges> getRanges;
    private final IntUnaryOperator getLeaderId;
    private final Int2ObjectHashMap<Report> reportsByNodeId = new Int2ObjectHashMap<>();
    private double ownLevel = MAX_RANK;

    /** No request with this rank is admitted, whatever its keys are, so it is refused without being parsed. */
    private double commonLevel = MAX_RANK;

    private double lowestLevel = MAX_RANK;

    public NodeLevels(LoopContext context, Supplier<ShardRanges> getRanges, IntUnaryOperator getLeaderId) {
        this.context = context;
        this.getRanges = getRanges;
        this.getLeaderId = getLeaderId;
    }

    public void recordLevel(int nodeId, double level) {
        reportsByNodeId.put(nodeId, new Report(level, context.clock().getNanos() + REPORT_VALIDITY_NANOS));
        lowestLevel = Math.min(lowestLevel, level);
    }

    double getCommonLevel() {
        return commonLevel;
    }

    double getLowestLevel() {
        return lowestLevel;
    }

    boolean hasCongestedPeer() {
        return !reportsByNodeId.isEmpty();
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
        ShardRanges ranges = getRanges.get();
        for (int ordinal = 0; ordinal < ranges.getDataShardCount() && highestLevel < ownLevel; ordinal++) {
            highestLevel = Math.max(highestLevel, getShardLevel(ranges.getShardOfOrdinal(ordinal)));
        }
        commonLevel = Math.min(ownLevel, highestLevel);
    }

    /** The metadata group is exempt. */
    double getShardLevel(int shard) {
        Report report =
                shard == getRanges.get().getMetadataShard() ? null : reportsByNodeId.get(getLeaderId.applyAsInt(shard));
        return report == null ? MAX_RANK : report.level;
    }
}
