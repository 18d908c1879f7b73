package wold.node.monitoring;

import java.util.List;
import wold.trace.BusyKeys;

/** The response of {@code DescribeTraffic}. Latencies count from {@code startMillis}, the start of the process. */
public record TrafficReport(long startMillis, List<Latency> latencies, List<BusyPartition> busyPartitions) {
    /** {@code latencyMicros} is a compressed HdrHistogram of one loop. */
    public record Latency(String operation, String table, byte[] latencyMicros) {}

    public record BusyPartition(KeyFormatter.Item partition, double requestsPerSecond) {}

    public static TrafficReport createFrom(
            long startMillis,
            List<OperationLatencies.Series> series,
            List<BusyKeys.Entry> busyKeys,
            KeyFormatter keys) {
        return new TrafficReport(
                startMillis,
                series.stream()
                        .filter(entry -> keys.caller().rights().coversTable(entry.table()))
                        .map(entry -> new Latency(
                                entry.operation(), entry.table(), Histograms.encodeHistogram(entry.latencyMicros())))
                        .toList(),
                busyKeys.stream()
                        .flatMap(entry -> keys
                                .describePartition(entry.key())
                                .map(partition -> new BusyPartition(
                                        partition, (double) entry.requestCount() / BusyKeys.WINDOW_SECONDS))
                                .stream())
                        .toList());
    }
}
