package wold.node.monitoring;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.stream.Collectors;
import org.HdrHistogram.Histogram;
import wold.gateway.GatewayStatistics;
import wold.gateway.http.Response;
import wold.node.NodeStatus;
import wold.node.backup.BackupReport;
import wold.node.tls.CertificateStatus;
import wold.raft.RaftStatistics;
import wold.runtime.LoopStorage;
import wold.storage.StorageStatistics;
import wold.transaction.support.TransactionStatistics;
import wold.transport.TransportCounters;

/** One scrape in the Prometheus text format. It needs no signature, so it holds no table name and no key. */
public final class Metrics {
    private static final PrometheusRegistry JVM_REGISTRY = new PrometheusRegistry();
    private static final long[] LATENCY_BOUNDS_MILLIS = {5, 25, 50, 75, 100, 150, 200, 300, 500, 1000, 2000};
    private static final double NANOS_PER_SECOND = 1e9;

    static {
        JvmGarbageCollectorMetrics.builder().register(JVM_REGISTRY);
        JvmMemoryMetrics.builder().register(JVM_REGISTRY);
        ProcessMetrics.builder().register(JVM_REGISTRY);
    }

    private final MetricSnapshots.Builder metrics = MetricSnapshots.builder();

    private Metrics() {}

    public static Response renderMetrics(ProcessStatus snapshot) {
        Metrics scrape = new Metrics();
        JVM_REGISTRY.scrape().forEach(scrape.metrics::metricSnapshot);
        scrape.addRequestMetrics(snapshot);
        scrape.addTransactionMetrics(snapshot);
        scrape.addReplicationMetrics(snapshot);
        scrape.addStorageMetrics(snapshot);
        scrape.addProcessMetrics(snapshot);
        scrape.addBackupMetrics(BackupReport.createFrom(snapshot.status().map(), System.currentTimeMillis()));
        if (snapshot.certificate() != null) {
            scrape.addCertificateMetrics(snapshot.certificate());
        }
        var output = new ByteArrayOutputStream();
        try {
            PrometheusTextFormatWriter.create().write(output, scrape.metrics.build());
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return new Response(200, PrometheusTextFormatWriter.CONTENT_TYPE, output.toByteArray(), Response.NO_RETRY_HINT);
    }

    private void addRequestMetrics(ProcessStatus snapshot) {
        addCounters(
                "requests",
                "Client requests by result",
                "result",
                Map.of(
                        "success", snapshot.sumGateways(GatewayStatistics::successTotal),
                        "client_error", snapshot.sumGateways(GatewayStatistics::clientErrorTotal),
                        "server_error", snapshot.sumGateways(GatewayStatistics::serverErrorTotal),
                        "throttled", snapshot.sumGateways(GatewayStatistics::throttledTotal)));
        addCounter(
                "access_log_dropped_lines",
                "Lines that the access log lacks because of its rate limit, its disk or a kill",
                snapshot.sumGateways(GatewayStatistics::droppedLogLineTotal));
        addCounters(
                "refusals",
                "Decisions to refuse work for load or capacity, by reason",
                "reason",
                snapshot.status().loops().stream()
                        .flatMap(loop -> loop.refusalCounts().entrySet().stream())
                        .collect(Collectors.toMap(
                                entry -> entry.getKey().getMetricLabel(), Map.Entry::getValue, Long::sum)));
        addGauge(
                "requests_in_flight",
                "Admitted requests without a response",
                snapshot.sumGateways(GatewayStatistics::inFlightCount));
        addGauge(
                "client_connections",
                "Open client connections",
                snapshot.sumGateways(GatewayStatistics::connectionCount));
        Histogram latencyMicros = snapshot.mergeLatencyMicros();
        var buckets = ClassicHistogramBuckets.builder();
        long countBelow = 0;
        for (long boundMillis : LATENCY_BOUNDS_MILLIS) {
            long count = latencyMicros.getCountBetweenValues(0, boundMillis * 1000);
            buckets.bucket((double) boundMillis / 1000, count - countBelow);
            countBelow = count;
        }
        buckets.bucket(Double.POSITIVE_INFINITY, latencyMicros.getTotalCount() - countBelow);
        metrics.metricSnapshot(HistogramSnapshot.builder()
                .name("wold_request_duration_seconds")
                .help("Time from admission to response")
                .dataPoint(HistogramSnapshot.HistogramDataPointSnapshot.builder()
                        .classicHistogramBuckets(buckets.build())
                        .sum(latencyMicros.getMean() * (double) latencyMicros.getTotalCount() / 1e6)
                        .build())
                .build());
    }

    private void addTransactionMetrics(ProcessStatus snapshot) {
        addCounters(
                "transactions",
                "Attempts that this node coordinated, by outcome",
                "outcome",
                Map.of(
                        "committed", snapshot.sumTransactions(TransactionStatistics::committedCount),
                        "declined", snapshot.sumTransactions(TransactionStatistics::declinedCount),
                        "conflict", snapshot.sumTransactions(TransactionStatistics::conflictCount),
                        "void", snapshot.sumTransactions(TransactionStatistics::abandonedCount),
                        "refused", snapshot.sumTransactions(TransactionStatistics::refusedCount)));
        addGauge(
                "pending_marks",
                "Marked items on shards that this node leads",
                snapshot.sumTransactions(TransactionStatistics::markCount));
        addGauge("oldest_mark_seconds", "Age of the oldest mark", (double) snapshot.getOldestMarkMillis() / 1000);
        addGauge(
                "resolved_timestamp_lag_seconds",
                "Age of the lowest resolved timestamp among this node's replicas",
                (double) snapshot.findTransactionMaximum(TransactionStatistics::resolvedLagMillis) / 1000);
        addGauge(
                "pending_votes",
                "Votes that replicas still hold",
                snapshot.sumTransactions(TransactionStatistics::voteCount));
        addGauge(
                "pending_attempts",
                "Attempts that have not ended",
                snapshot.sumTransactions(TransactionStatistics::attemptCount));
        addGauge(
                "ledger_entries",
                "Live tokens in this node's replicas",
                snapshot.sumTransactions(TransactionStatistics::ledgerEntryCount));
        addGauge(
                "ledger_bytes",
                "Memory of the token ledger",
                snapshot.sumTransactions(TransactionStatistics::ledgerBytes));
        addCounter(
                "expired_items",
                "Items deleted by time to live",
                snapshot.status().loops().stream()
                        .mapToLong(NodeStatus.Loop::expiredItemCount)
                        .sum());
    }

    private void addReplicationMetrics(ProcessStatus snapshot) {
        NodeStatus status = snapshot.status();
        addGauge(
                "shards",
                "Shards of the cluster, the metadata group included",
                status.map().topology().getRanges().getDataShardCount() + 1);
        addGauge(
                "unfinished_splits",
                "Shard splits of the cluster that are not finished",
                status.map().topology().getRanges().listUnfinishedSplits().size());
        addGauge("replicas", "Shard replicas on this node", status.replicas().size());
        addGauge(
                "leaders",
                "Shards that this node serves as leader",
                status.getServingLeaders().size());
        addGauge(
                "waiting_replicas",
                "Replicas that recover or have no leader",
                status.getWaitingReplicas().size());
        addGauge(
                "replication_lag_entries",
                "Most entries that a follower has not acknowledged",
                snapshot.getMaxLagEntries());
        addGauge(
                "replica_moves",
                "Replicas of the cluster that are moving",
                status.map().topology().getMoves().size());
        addGauge(
                "suspected_peers",
                "Replica peers that do not answer",
                status.peers().stream().filter(NodeStatus.Peer::isSuspected).count());
        int metadataShard = status.map().topology().getMetadataShard();
        addGauge(
                "metadata_replica",
                "1 if this node has a replica of the metadata group",
                status.replicas().stream()
                        .filter(replica -> replica.shard() == metadataShard)
                        .count());
        addGauge(
                "map_version",
                "Version of this node's cluster map",
                status.map().version());
        addGauge("raft_log_bytes", "Memory of the replicated logs", snapshot.sumRaft(RaftStatistics::logBytes));
        addCounter("elections", "Elections that this node started", snapshot.sumRaft(RaftStatistics::electionCount));
        addCounter("retransmissions", "Repeated log transfers", snapshot.sumRaft(RaftStatistics::retransmissionCount));
        addCounters(
                "snapshots",
                "Shard snapshots",
                "direction",
                Map.of(
                        "sent", snapshot.sumRaft(RaftStatistics::sentSnapshotCount),
                        "installed", snapshot.sumRaft(RaftStatistics::installedSnapshotCount)));
    }

    private void addStorageMetrics(ProcessStatus snapshot) {
        StorageStatistics storage = snapshot.status().storage();
        addCounter("wal_syncs", "Syncs of the write-ahead log", storage.syncCount());
        addCounter("wal_sync_seconds", "Time spent in those syncs", (double) storage.syncNanos() / NANOS_PER_SECOND);
        addCounter("wal_written_bytes", "Bytes written to the write-ahead log", storage.logBytesWritten());
        addCounter("checkpoints", "Completed checkpoints", storage.checkpointCount());
        addCounters(
                "item_reads",
                "Item reads by source",
                "source",
                Map.of("memory", storage.memoryReadCount(), "disk", storage.diskReadCount()));
        addGauge("write_buffer_bytes", "Rows that await a checkpoint", storage.writeBufferBytes());
        addGauge(
                "last_purge_timestamp_seconds",
                "When the last completed key rotation started",
                storage.purgeWallMillis() / 1000.0);
        addGauge("stream_file_bytes", "Size of the files of stream records", storage.streamFileBytes());
        addGauge(
                "deleted_table_bytes",
                "Estimated space that the purge of all deleted tables would free",
                snapshot.status().sumDeletedTableBytes());
        addGauge("disk_free_bytes", "Free space of the data directory", storage.freeDiskBytes());
        addGauge(
                "storage_refuses_writes",
                "1 if the disk is full or checkpoints lag",
                snapshot.getPressure() == LoopStorage.Pressure.NONE ? 0 : 1);
    }

    private void addProcessMetrics(ProcessStatus snapshot) {
        TransportCounters transport = snapshot.transport();
        addGauge("ready", "1 if /ready answers 200", snapshot.findUnreadyReason() == null ? 1 : 0);
        addGauge(
                "cluster_version",
                "The cluster version whose formats this node writes",
                snapshot.versions().activeVersion());
        addGauge(
                "max_cluster_version",
                "The highest cluster version that this node's release supports",
                snapshot.versions().maxVersion());
        addGauge("warming_up", "1 until the JVM has compiled the code of a failover", snapshot.warmingUp() ? 1 : 0);
        addGauge(
                "admission_level",
                "Share of the first attempts that need this node and are admitted",
                snapshot.status().loops().stream()
                        .mapToDouble(loop -> loop.admissionLevel())
                        .reduce(1, Math::min));
        addGauge(
                "loop_lag_seconds",
                "Recent mean lateness of the busiest loop",
                (double) snapshot.loopLagNanos() / NANOS_PER_SECOND);
        addGauge(
                "loop_core_wait_ratio",
                "Share of the last 10 s in which a loop had work and no core",
                snapshot.slowdown().coreWaitPercent() / 100.0);
        addGauge(
                "cycle_period_seconds",
                "Period of the syncs and frames, or 0 at a low load",
                (double) snapshot.cyclePeriodNanos() / NANOS_PER_SECOND);
        addCounter("loop_iterations", "Iterations of all loops", snapshot.loopIterationCount());
        addGauge(
                "peer_retransmission_ratio",
                "Recent share of retransmitted packets on the worst link to another site",
                snapshot.retransmissionRateByPeer().values().stream().reduce(0.0, Math::max));
        addGauge("peer_connections", "Open peer connections", snapshot.peerConnectionCount());
        addCounter(
                "peer_sent_frames",
                "Frames handed to peer connections",
                transport.sentFrames().sum());
        addCounter(
                "peer_sent_bytes",
                "Bytes of those frames",
                transport.sentBytes().sum());
        addCounters(
                "peer_dropped_frames",
                "Frames lost to a closed connection or a full queue",
                "direction",
                Map.of(
                        "outbound",
                        snapshot.unsentFrameCount(),
                        "inbound",
                        transport.droppedFrames().sum()));
        addCounter(
                "peer_malformed_messages",
                "Peer messages that could not be decoded",
                transport.malformedMessages().sum());
    }

    private void addBackupMetrics(BackupReport report) {
        addGauge(
                "backup_lag_seconds",
                "Age of the latest restorable time, or 0 without a continuous backup",
                report.lagMillis() == null ? 0 : report.lagMillis() / 1000.0);
        addGauge(
                "backup_failing",
                "1 if the runner of the cluster's backups reports a failure",
                report.failure().isEmpty() ? 0 : 1);
        addGauge(
                "backup_unrestorable_tables",
                "Tables with point-in-time recovery that no base covers yet",
                report.unrestorableTableCount());
        addGauge(
                "backup_unfinished_jobs",
                "Backups, restores, exports and imports in progress",
                report.unfinishedJobCount());
        addGauge(
                "backup_last_job_failure_timestamp_seconds",
                "When the last of those failed, or 0",
                report.lastJobFailureMillis() / 1000);
    }

    private void addCertificateMetrics(CertificateStatus certificate) {
        addGauge(
                "certificate_expiry_timestamp_seconds",
                "Unix time at which the certificate in use or its authority expires",
                certificate.expiryMillis() / 1000);
        addGauge(
                "certificate_reload_failed",
                "1 if the TLS files on disk are invalid and the previous ones are in use",
                certificate.reloadError() == null ? 0 : 1);
    }

    private void addGauge(String name, String help, Number value) {
        metrics.metricSnapshot(GaugeSnapshot.builder()
                .name("wold_" + name)
                .help(help)
                .dataPoint(GaugeSnapshot.GaugeDataPointSnapshot.builder()
                        .value(value.doubleValue())
                        .build())
                .build());
    }

    private void addCounter(String name, String help, Number value) {
        metrics.metricSnapshot(CounterSnapshot.builder()
                .name("wold_" + name)
                .help(help)
                .dataPoint(createCounterPoint(Labels.EMPTY, value))
                .build());
    }

    private void addCounters(String name, String help, String label, Map<String, Long> valueByLabel) {
        CounterSnapshot.Builder counter =
                CounterSnapshot.builder().name("wold_" + name).help(help);
        valueByLabel.forEach(
                (labelValue, value) -> counter.dataPoint(createCounterPoint(Labels.of(label, labelValue), value)));
        metrics.metricSnapshot(counter.build());
    }

    private static CounterSnapshot.CounterDataPointSnapshot createCounterPoint(Labels labels, Number value) {
        return CounterSnapshot.CounterDataPointSnapshot.builder()
                .labels(labels)
                .value(value.doubleValue())
                .build();
    }
}
