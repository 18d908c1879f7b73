package wold.tools.status;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import wold.node.monitoring.Histograms;
import wold.node.monitoring.NodeReport;

/** Turns the nodes' cumulative counters into rates and percentiles per interval. */
final class TrafficHistory {
    private static final int MAX_SAMPLE_COUNT = 600;

    /** The percentiles are null for an interval without requests. */
    record Sample(
            long timeMillis,
            double goodput,
            double conflictRate,
            @Nullable Double p50Millis,
            @Nullable Double p99Millis) {}

    private final ArrayDeque<Sample> samples = new ArrayDeque<>();
    private Map<Integer, NodeReport> previousById = Map.of();
    private long previousMillis;

    void addReports(long timeMillis, List<NodeReport> reports) {
        long decidedCount = 0;
        long conflictCount = 0;
        Histogram latencyMicros = new Histogram(2);
        Map<Integer, NodeReport> reportById = new HashMap<>();
        for (NodeReport report : reports) {
            reportById.put(report.id(), report);
            NodeReport previous = previousById.get(report.id());
            // A node that has restarted counts from zero.
            if (previous != null && previous.startMillis() == report.startMillis()) {
                decidedCount += report.committedCount() - previous.committedCount();
                decidedCount += report.declinedCount() - previous.declinedCount();
                conflictCount += report.conflictCount() - previous.conflictCount();
                latencyMicros.add(decodeLatency(report));
                latencyMicros.subtract(decodeLatency(previous));
            }
        }
        if (previousMillis != 0 && timeMillis > previousMillis) {
            double seconds = (timeMillis - previousMillis) / 1000.0;
            samples.add(new Sample(
                    timeMillis,
                    decidedCount / seconds,
                    conflictCount / seconds,
                    getPercentileMillis(latencyMicros, 50),
                    getPercentileMillis(latencyMicros, 99)));
        }
        if (samples.size() > MAX_SAMPLE_COUNT) {
            samples.remove();
        }
        previousById = reportById;
        previousMillis = timeMillis;
    }

    List<Sample> listSamples() {
        return List.copyOf(samples);
    }

    private static @Nullable Double getPercentileMillis(Histogram latencyMicros, double percentile) {
        return latencyMicros.getTotalCount() == 0 ? null : latencyMicros.getValueAtPercentile(percentile) / 1000.0;
    }

    private static Histogram decodeLatency(NodeReport report) {
        return Histograms.decodeHistogram(report.latencyMicros());
    }
}
