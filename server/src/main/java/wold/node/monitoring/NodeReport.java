package wold.node.monitoring;

import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import wold.metadata.AccessKey;
import wold.node.NodeStatus;
import wold.node.backup.BackupReport;
import wold.node.tls.CertificateStatus;
import wold.raft.ReplicaStatus;
import wold.runtime.LoopStorage;
import wold.transaction.support.TransactionStatistics;

/**
 * The response of {@code DescribeNode}. Counts run from {@code startMillis}, the start of the process.
 *
 * @param unreadyReason null if the node is ready
 * @param ledShards the shards that this node serves as leader
 * @param deletedTableBytes about what the purge of all deleted tables would free on this node
 * @param latencyMicros a compressed HdrHistogram of all requests
 * @param retransmissionRateByPeer by node name, for the links to other sites that lose packets
 * @param certificate null without TLS
 * @param backups null before release 0.6.0
 */
public record NodeReport(
        int id,
        String clusterId,
        NodeVersions versions,
        Settings settings,
        long startMillis,
        @Nullable String unreadyReason,
        boolean warmingUp,
        long mapVersion,
        int replicaCount,
        List<Integer> ledShards,
        List<WaitingReplica> waitingReplicas,
        LoopStorage.Pressure pressure,
        long deletedTableBytes,
        long maxLagEntries,
        long oldestMarkMillis,
        long ledgerEntryCount,
        long ledgerBytes,
        long committedCount,
        long declinedCount,
        long conflictCount,
        byte[] latencyMicros,
        List<ContendedKey> contendedKeys,
        Map<String, Double> retransmissionRateByPeer,
        Slowdown slowdown,
        @Nullable CertificateStatus certificate,
        @Nullable BackupReport backups) {

    public static final String SHUTTING_DOWN = "shutting down";
    public static final String LOST_DISKS_ADVICE =
            "cannot prove that every commit survives, because most replicas have empty or old disks"
                    + " (bring their disks back, or see `wold cluster recover`)";
    public static final String OBSOLETE_DISK_ADVICE = "refuses a disk from before `wold cluster recover`"
            + " (start the node with the data directory that it had since, or on a new one; keep this one, which may hold the only copy of commits)";

    public static final String BOOTSTRAP_ADVICE =
            "is empty, as are the other replicas (for a new cluster run `wold cluster found`; otherwise bring the disks back, or see `wold cluster recover`)";

    /** {@code awaitedNodeId} is 0 unless the reason refers to a node. */
    public record WaitingReplica(int shard, ReplicaStatus.WaitReason reason, int awaitedNodeId) {}

    /** {@code key} is users' data. */
    public record ContendedKey(String table, String key, long conflictCount) {}

    /** The values that the node uses, and a description of each value of its file that differs. */
    public record Settings(Map<String, Integer> values, List<String> differences) {}

    public static NodeReport createFrom(ProcessStatus snapshot, AccessKey caller) {
        NodeStatus status = snapshot.status();
        return new NodeReport(
                status.self().id(),
                snapshot.clusterId(),
                snapshot.versions(),
                snapshot.settings(),
                ManagementFactory.getRuntimeMXBean().getStartTime(),
                snapshot.findUnhealthyReason(),
                snapshot.warmingUp(),
                status.map().version(),
                status.replicas().size(),
                status.getServingLeaders().stream().map(ReplicaStatus::shard).toList(),
                status.getWaitingReplicas().stream()
                        .map(replica ->
                                new WaitingReplica(replica.shard(), replica.waitReason(), replica.awaitedNodeId()))
                        .toList(),
                snapshot.getPressure(),
                status.sumDeletedTableBytes(),
                snapshot.getMaxLagEntries(),
                snapshot.getOldestMarkMillis(),
                snapshot.sumTransactions(TransactionStatistics::ledgerEntryCount),
                snapshot.sumTransactions(TransactionStatistics::ledgerBytes),
                snapshot.sumTransactions(TransactionStatistics::committedCount),
                snapshot.sumTransactions(TransactionStatistics::declinedCount),
                snapshot.sumTransactions(TransactionStatistics::conflictCount),
                Histograms.encodeHistogram(snapshot.mergeLatencyMicros()),
                listContendedKeys(status, caller),
                snapshot.retransmissionRateByPeer(),
                snapshot.slowdown(),
                snapshot.certificate(),
                BackupReport.createFrom(status.map(), System.currentTimeMillis()));
    }

    private static List<ContendedKey> listContendedKeys(NodeStatus status, AccessKey caller) {
        var keys = new KeyFormatter(status.map(), caller);
        return status.loops().stream()
                .flatMap(loop -> loop.transactions().contendedKeys().stream())
                .flatMap(contended -> keys
                        .describeItem(contended.key())
                        .map(item -> new ContendedKey(item.table(), item.key(), contended.conflictCount()))
                        .stream())
                .toList();
    }
}
