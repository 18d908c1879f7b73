package wold.tools.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import wold.tools.bench.audit.Audit;
import wold.tools.bench.report.Measurements.Kind;
import wold.tools.bench.workload.Schedule;

class RunResultTest {
    /** Returns a generator's result with one commit at {@code timeMillis}, which cost 50 microseconds of CPU. */
    private static RunResult createResult(int site, long timeMillis, long latencyMillis) {
        Measurements measurements = Measurements.createEmpty(2);
        Series series = measurements.getSeries(site, Kind.ORDINARY);
        series.latencyMicros.recordValue(1000 * latencyMillis);
        series.goodCount = latencyMillis <= 1000 ? 1 : 0;
        series.commitCount = 1;
        series.committedTokenCount = 1L + site;
        Interval interval = measurements.timeline().getInterval(timeMillis);
        interval.recordCommit(timeMillis);
        interval.latencyMillis.recordValue(latencyMillis);
        return new RunResult(measurements, Audit.createEmpty(), new ResourceUsage(Map.of("a", 50e-6), 0, 1, 0));
    }

    @Test
    void reportsEachPhaseWithTheGapsOfItsShards() {
        var timeline = new Timeline(new ArrayList<>());
        for (long timeMillis = 0; timeMillis < 3000; timeMillis += Timeline.INTERVAL_MILLIS) {
            Interval interval = timeline.getInterval(timeMillis);
            interval.recordArrival(true, timeMillis >= 2000);
            for (int range = 0; range < Interval.TOKEN_RANGE_COUNT; range++) {
                boolean stalled =
                        (range == 7 && timeMillis >= 1200 && timeMillis < 2000) || (range == 9 && timeMillis >= 2700);
                if (!stalled) {
                    interval.recordCommittedRange(range);
                }
            }
        }
        var report = new Report();
        Figures.addPhases(report, timeline, Schedule.createConstant(1, 0, 3000), List.of(1));
        assertThat(report.formatText().lines())
                .satisfiesExactly(
                        first -> assertThat(first)
                                .contains("goodput_per_s=10 within_1s_pct=100.000", "shard_gap_max_ms=0"),
                        second -> assertThat(second)
                                .contains("within_1s_pct=50.000", "p99_ms=0 shard_gap_max_ms=800 open_gap_ms=300"));
    }

    @Test
    void derivesFiguresFromTheEncodedResultsOfTwoGenerators() {
        RunResult other = createResult(1, 1850, 1500);
        other.audit().recordViolation("seen by generator 1");
        RunResult sum = createResult(0, 250, 40).merge(RunResult.decode(other.encode()));
        var report = new Report();
        Figures.addFigures(report, sum, Schedule.createConstant(1, 0, 2000), List.of("a", "b"));
        assertThat(sum.audit().violations()).containsExactly("seen by generator 1");
        assertThat(report.formatText())
                .contains(
                        "site_a: count=1 within_1s_pct=100.000 p50_ms=40.0",
                        "site_b: count=1 within_1s_pct=0.000",
                        "longest_commit_gap_ms=1600",
                        "sustained=false count=2 within_1s_pct=50.000",
                        "attempts_per_commit=1.500 cpu_us_per_transaction=100.0");
        assertThat(sum.measurements().timeline().formatCsv(5000, 1000))
                .contains("\n5200,-0.8,0,10,40,40,40,0,0,200,0,0,0,0,40,200\n");
    }
}
