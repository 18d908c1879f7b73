package wold.tools.bench.report;

import java.util.List;
import java.util.Locale;
import wold.tools.bench.report.Measurements.Counter;
import wold.tools.bench.report.Measurements.Kind;
import wold.tools.bench.workload.Dataset.Entity;
import wold.tools.bench.workload.Schedule;

/** Derives the reported figures from the result of a run whose audit passed. */
public final class Figures {
    private static final double SUSTAINED_SHARE = 0.999;

    private Figures() {}

    public static void addFigures(Report report, RunResult result, Schedule schedule, List<String> sites) {
        Measurements measurements = result.measurements();
        Series all = measurements.sumSites(Kind.ORDINARY, Kind.HOT, Kind.BUSY);
        for (int site = 0; site < sites.size(); site++) {
            addSeries(
                    report, "site_" + sites.get(site), measurements.sumSite(site, Kind.ORDINARY, Kind.HOT, Kind.BUSY));
        }
        for (int site = 0; site < sites.size(); site++) {
            addSeries(report, "reads_" + sites.get(site), measurements.sumSite(site, Kind.READ));
        }
        addSeries(report, "reads", measurements.sumSites(Kind.READ));
        for (int site = 0; site < sites.size(); site++) {
            addSeries(report, "statements_" + sites.get(site), measurements.sumSite(site, Kind.STATEMENT));
        }
        addSeries(report, "statements", measurements.sumSites(Kind.STATEMENT));
        addSeries(report, "ordinary", measurements.sumSites(Kind.ORDINARY));
        addSeries(report, "hot", measurements.sumSites(Kind.HOT));
        Series busy = measurements.sumSites(Kind.BUSY);
        if (busy.countArrivals() > 0) {
            addSeries(report, "busy", busy);
            report.addLine("busy")
                    .addDecimal("commits_per_s", 1000.0 * busy.commitCount / schedule.measuredMillis(), 1);
            addSeries(report, "others", measurements.sumSites(Kind.ORDINARY, Kind.HOT));
        }
        Report.Line outcomes = report.addLine("outcomes")
                .add("committed", all.commitCount)
                .add("declined", all.declineCount)
                .add("failed", all.failureCount)
                .add(
                        "longest_commit_gap_ms",
                        measurements.timeline().findLongestCommitGap(schedule.warmupMillis(), schedule.getEndMillis()));
        for (Counter counter : Counter.values()) {
            outcomes.add(counter.name().toLowerCase(Locale.ROOT), measurements.counts()[counter.ordinal()]);
        }
        addBurst(report, measurements.timeline(), schedule);
        double seconds = schedule.measuredMillis() / 1000.0;
        addUsage(report, result, all.goodCount, seconds);
        report.addLine("audit")
                .add("status", "passed")
                .add("accounts", result.audit().countItems(Entity.ACCOUNT))
                .add("events", result.audit().countItems(Entity.EVENT))
                .add("history_rows", result.audit().countHistoryRows());
        // By completion time: closed-loop clients commit more easily once the arrivals have stopped.
        Interval ended = measurements.timeline().sumIntervals(schedule.warmupMillis(), schedule.getEndMillis());
        Report.Line summary = report.addLine("result")
                .addDecimal("offered_per_s", all.countArrivals() / seconds, 0)
                .addDecimal("goodput_per_s", all.goodCount / seconds, 0)
                .addDecimal("commits_per_s", ended.commitCount / seconds, 1)
                .add("sustained", all.goodCount > 0 && all.goodCount >= SUSTAINED_SHARE * all.countArrivals());
        addSeries(report, "result", all);
        if (result.usage().sampledNodeCount() > 0) {
            summary.addDecimal("cpu_us_per_transaction", 1e6 * result.usage().sumCpuSeconds() / all.goodCount, 1);
        }
    }

    /** Adds a line for each part of the measured period, which is divided at {@code endSeconds}. */
    public static void addPhases(Report report, Timeline timeline, Schedule schedule, List<Integer> endSeconds) {
        long startMillis = schedule.warmupMillis();
        for (int index = 0; index <= endSeconds.size(); index++) {
            long endMillis = index < endSeconds.size()
                    ? schedule.warmupMillis() + 1000L * endSeconds.get(index)
                    : schedule.getEndMillis();
            Interval sum = timeline.sumIntervals(startMillis, endMillis);
            Timeline.ShardGaps gaps = timeline.measureShardGaps(startMillis, endMillis);
            report.addLine("phase_" + (index + 1))
                    .add("seconds", (endMillis - startMillis) / 1000)
                    .addDecimal(
                            "goodput_per_s",
                            1000.0 * (double) (sum.arrivalCount - sum.lateCount) / (double) (endMillis - startMillis),
                            0)
                    .addDecimal("within_1s_pct", 100 - 100.0 * sum.lateCount / sum.arrivalCount, 3)
                    .addDecimal("hot_within_1s_pct", 100 - 100.0 * sum.hotLateCount / sum.hotArrivalCount, 3)
                    .add("p50_ms", sum.latencyMillis.getValueAtPercentile(50))
                    .add("p99_ms", sum.latencyMillis.getValueAtPercentile(99))
                    .add("p999_ms", sum.latencyMillis.getValueAtPercentile(99.9))
                    .add("failed", sum.failureCount)
                    .add("shard_gap_p50_ms", gaps.getPercentileMillis(50))
                    .add("shard_gap_p99_ms", gaps.getPercentileMillis(99))
                    .add("shard_gap_max_ms", gaps.getPercentileMillis(100))
                    .add("open_gap_ms", gaps.openMillis());
            startMillis = endMillis;
        }
    }

    private static void addSeries(Report report, String name, Series series) {
        if (series.countArrivals() > 0) {
            report.addLine(name)
                    .add("count", series.countArrivals())
                    .addDecimal("within_1s_pct", 100.0 * series.goodCount / series.countArrivals(), 3)
                    .addLatencies(series.latencyMicros)
                    .addDecimal("attempts_per_commit", (double) series.committedTokenCount / series.commitCount, 3);
        }
    }

    private static void addBurst(Report report, Timeline timeline, Schedule schedule) {
        if (schedule.startsWithBurst()) {
            Schedule.Step step = schedule.steps().getFirst();
            long burstEndMillis = schedule.warmupMillis() + step.endMillis();
            Interval burst = timeline.sumIntervals(schedule.warmupMillis(), burstEndMillis);
            report.addLine("burst")
                    .add("factor", step.factor())
                    .addDecimal("goodput_per_s", 1000.0 * burst.goodCount / step.endMillis(), 0)
                    .addDecimal("errors_per_s", 1000.0 * burst.errorCount / step.endMillis(), 0)
                    .add("recovery_ms", timeline.findRecoveryMillis(burstEndMillis, schedule.getEndMillis()));
        }
    }

    private static void addUsage(Report report, RunResult result, long goodCount, double seconds) {
        ResourceUsage usage = result.usage();
        Report.Line server = report.addLine("server")
                .add("sampled_nodes", usage.sampledNodeCount())
                .addDecimal("cores", usage.sumCpuSeconds() / seconds, 2)
                .add("rss_mib", usage.residentBytes() >> 20);
        usage.cpuSecondsBySite()
                .forEach((site, cpuSeconds) -> server.addDecimal("cores_" + site, cpuSeconds / seconds, 2)
                        .addDecimal("cpu_us_" + site, 1e6 * cpuSeconds / goodCount, 1));
        var lagMicros = result.measurements().schedulingLagMicros();
        report.addLine("generator")
                .addDecimal("cores", usage.generatorCpuSeconds() / seconds, 2)
                .addDecimal("lag_p50_ms", lagMicros.getValueAtPercentile(50) / 1000.0, 1)
                .addDecimal("lag_p99_ms", lagMicros.getValueAtPercentile(99) / 1000.0, 1)
                .addDecimal("lag_max_ms", lagMicros.getMaxValue() / 1000.0, 1);
    }
}
