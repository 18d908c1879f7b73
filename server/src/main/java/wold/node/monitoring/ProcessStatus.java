package wold.node.monitoring;

import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import wold.gateway.GatewayStatistics;
import wold.node.NodeStatus;
import wold.node.tls.CertificateStatus;
import wold.raft.RaftStatistics;
import wold.raft.ReplicaStatus;
import wold.routing.NodeEntry;
import wold.runtime.LoopStorage;
import wold.transaction.support.TransactionStatistics;
import wold.transport.TransportCounters;

/** The state of a node's process at one moment. {@code startupPhase} is null once the start has ended, and {@code certificate} without TLS. */
public record ProcessStatus(
        String clusterId,
        NodeStatus status,
        NodeVersions versions,
        NodeReport.Settings settings,
        List<GatewayStatistics> gateways,
        @Nullable String startupPhase,
        boolean warmingUp,
        boolean draining,
        boolean refusedAsRemoved,
        long loopIterationCount,
        long cyclePeriodNanos,
        long loopLagNanos,
        Slowdown slowdown,
        int peerConnectionCount,
        long unsentFrameCount,
        Map<String, Double> retransmissionRateByPeer,
        TransportCounters transport,
        @Nullable CertificateStatus certificate) {

    /** Returns why clients should not be sent to this node, or null if it is ready. */
    public @Nullable String findUnreadyReason() {
        if (draining) {
            return NodeReport.SHUTTING_DOWN;
        }
        String reason = findServingProblem();
        return reason == null || versions.conflict() == null ? reason : versions.conflict() + "; " + reason;
    }

    private @Nullable String findServingProblem() {
        if (refusedAsRemoved) {
            return "not a member of the cluster: its id was removed; use a new id and an empty data directory";
        }
        for (NodeStatus.Loop loop : status.loops()) {
            if (loop.joinRefusal() != null) {
                return "refused by the cluster: " + loop.joinRefusal();
            }
        }
        for (ReplicaStatus replica : status.replicas()) {
            if (replica.waitReason() == ReplicaStatus.WaitReason.LOST_DISKS) {
                return "shard " + replica.shard() + " " + NodeReport.LOST_DISKS_ADVICE;
            } else if (replica.waitReason() == ReplicaStatus.WaitReason.OBSOLETE_DISK) {
                return "shard " + replica.shard() + " " + NodeReport.OBSOLETE_DISK_ADVICE;
            } else if (replica.waitReason() == ReplicaStatus.WaitReason.BOOTSTRAP) {
                return "shard " + replica.shard() + " " + NodeReport.BOOTSTRAP_ADVICE;
            }
        }
        if (status.getState() == null || status.getState() == NodeEntry.State.REMOVED) {
            return "not a member of the cluster";
        }
        if (!status.loops().stream().allMatch(NodeStatus.Loop::canReachMajority)) {
            return "cut off from the other sites";
        }
        if (status.isDiskBlocked()) {
            return "a disk operation is blocked";
        }
        if (status.lacksLeaders()) {
            return "no leader answers for a quarter of the shards or more";
        }
        List<Integer> missingShards = status.listMissingShards();
        if (!missingShards.isEmpty()) {
            return "the data directory lacks " + missingShards.size() + " assigned replicas, such as shard "
                    + missingShards.getFirst()
                    + "; they return unless most replicas have empty or old disks (bring their disks back, or see `wold cluster recover`)";
        }
        if (status.getWaitingReplicas().isEmpty()
                && !status.loops().stream().allMatch(NodeStatus.Loop::hasClusterTime)) {
            return "synchronizing with cluster time";
        }
        if (!status.canServeClients()) {
            return describeWaitingReplicas();
        }
        return startupPhase;
    }

    /** Like {@link #findUnreadyReason}, but an operator also sees a leader change. */
    @Nullable
    String findUnhealthyReason() {
        String reason = findUnreadyReason();
        return reason == null && !status.isReady() ? describeWaitingReplicas() : reason;
    }

    private String describeWaitingReplicas() {
        return status.getWaitingReplicas().size() + " replicas are waiting";
    }

    LoopStorage.Pressure getPressure() {
        return status.loops().stream()
                .map(NodeStatus.Loop::pressure)
                .max(Enum::compareTo)
                .orElseThrow();
    }

    long getMaxLagEntries() {
        return status.replicas().stream()
                .mapToLong(ReplicaStatus::maxLagEntries)
                .max()
                .orElse(0);
    }

    long getOldestMarkMillis() {
        return findTransactionMaximum(TransactionStatistics::oldestMarkMillis);
    }

    long findTransactionMaximum(ToLongFunction<TransactionStatistics> statistic) {
        return status.loops().stream()
                .mapToLong(loop -> statistic.applyAsLong(loop.transactions()))
                .max()
                .orElseThrow();
    }

    long sumTransactions(ToLongFunction<TransactionStatistics> getValue) {
        return status.loops().stream()
                .map(NodeStatus.Loop::transactions)
                .mapToLong(getValue)
                .sum();
    }

    long sumRaft(ToLongFunction<RaftStatistics> getValue) {
        return status.loops().stream()
                .map(NodeStatus.Loop::raft)
                .mapToLong(getValue)
                .sum();
    }

    long sumGateways(ToLongFunction<GatewayStatistics> getValue) {
        return gateways.stream().mapToLong(getValue).sum();
    }

    Histogram mergeLatencyMicros() {
        Histogram merged = new Histogram(2);
        gateways.forEach(gateway -> merged.add(gateway.latencyMicros()));
        return merged;
    }
}
