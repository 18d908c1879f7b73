package wold.tools.trace;

import java.io.PrintWriter;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.StreamSupport;
import org.HdrHistogram.Histogram;
import wold.node.monitoring.Histograms;
import wold.node.monitoring.TrafficReport;
import wold.node.monitoring.TrafficReport.BusyPartition;
import wold.trace.BusyKeys;

/** Prints the latencies between two rounds of reports, and the busiest partitions. Both maps are by node id. */
record TrafficPrinter(
        PrintWriter output, Map<Integer, TrafficReport> firstReports, Map<Integer, TrafficReport> lastReports) {
    private static final int PARTITION_COUNT = 10;

    private record Series(String operation, String table) {}

    void printLatencies(int seconds) {
        Map<Series, Histogram> totals =
                new TreeMap<>(Comparator.comparing(Series::operation).thenComparing(Series::table));
        lastReports.forEach((nodeId, last) -> {
            TrafficReport first = firstReports.get(nodeId);
            if (first == null) {
                return;
            }
            Map<Series, Histogram> earlier = first.startMillis() == last.startMillis() ? mergeLoops(first) : Map.of();
            mergeLoops(last).forEach((series, histogram) -> {
                Histogram subtrahend = earlier.get(series);
                // The histogram of a table that was deleted and created again can have started anew.
                if (subtrahend != null && containsAll(histogram, subtrahend)) {
                    histogram.subtract(subtrahend);
                }
                totals.merge(series, histogram, TrafficPrinter::addHistogram);
            });
        });
        output.printf(
                "%-20s %10s %9s %9s %9s  %s%n", "OPERATION", "REQUESTS/S", "P50 MS", "P99 MS", "P99.9 MS", "TABLE");
        totals.values().removeIf(histogram -> histogram.getTotalCount() == 0);
        totals.forEach((series, histogram) -> output.printf(
                Locale.ROOT,
                "%-20s %10.1f %9.1f %9.1f %9.1f  %s%n",
                series.operation(),
                (double) histogram.getTotalCount() / seconds,
                histogram.getValueAtPercentile(50) / 1e3,
                histogram.getValueAtPercentile(99) / 1e3,
                histogram.getValueAtPercentile(99.9) / 1e3,
                series.table()));
    }

    void printBusyPartitions() {
        output.printf(
                "The busiest partitions, over %d s:%n%10s  %s%n",
                BusyKeys.WINDOW_SECONDS, "REQUESTS/S", "TABLE AND KEY");
        // A partition whose leader has moved is in two reports. A key that is not shown has no attributes, and equals
        // no other.
        Map<Object, BusyPartition> totals = new HashMap<>();
        lastReports
                .values()
                .forEach(report -> report.busyPartitions()
                        .forEach(busy -> totals.merge(
                                busy.partition().key().contains(" = ") ? busy.partition() : new Object(),
                                busy,
                                (first, second) -> new BusyPartition(
                                        first.partition(), first.requestsPerSecond() + second.requestsPerSecond()))));
        totals.values().stream()
                .sorted(Comparator.comparingDouble(BusyPartition::requestsPerSecond)
                        .reversed())
                .limit(PARTITION_COUNT)
                .forEach(busy -> output.printf(
                        Locale.ROOT,
                        "%10.1f  %s%n",
                        busy.requestsPerSecond(),
                        TracePrinter.formatItem(busy.partition())));
    }

    private static Map<Series, Histogram> mergeLoops(TrafficReport report) {
        return report.latencies().stream()
                .collect(Collectors.toMap(
                        latency -> new Series(latency.operation(), latency.table()),
                        latency -> Histograms.decodeHistogram(latency.latencyMicros()),
                        TrafficPrinter::addHistogram));
    }

    private static boolean containsAll(Histogram histogram, Histogram part) {
        return StreamSupport.stream(part.recordedValues().spliterator(), false)
                .allMatch(value -> value.getValueIteratedTo() <= histogram.getMaxValue()
                        && histogram.getCountAtValue(value.getValueIteratedTo()) >= value.getCountAtValueIteratedTo());
    }

    private static Histogram addHistogram(Histogram sum, Histogram addend) {
        sum.add(addend);
        return sum;
    }
}
