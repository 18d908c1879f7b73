package wold.node.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wold.node.config.LoopTiming;

class BasePeriodTest {
    private static final long BATCH_PERIOD_NANOS = 8_000_000;

    @ParameterizedTest
    @CsvSource({
        "20000, 0, 0.2, true, 200",
        "45000, 0, 0.2, true, 1264",
        "90000, 0.1, 0.2, true, 8000",
        "90000, 0.1, 0.2, false, 12000",
        "90000, 0.5, 0.2, true, 4000",
        "90000, 0.5, 0.95, true, 8000"
    })
    void followsTheEntryRateAndShrinksForABacklogWhileCoresAreSpare(
            long entryRate, double backlogShare, double utilization, boolean hasLeaders, long expectedMicros) {
        var period = new BasePeriod(new LoopTiming(200_000, 3_000_000, 0, 0, 0, 0), BATCH_PERIOD_NANOS);
        for (int second = 1; second <= 3; second++) {
            period.recordLoad(second * entryRate, backlogShare);
            period.recordUtilization(utilization, hasLeaders, false);
        }

        assertThat(period.getNanos() / 1000).isEqualTo(expectedMicros);
    }

    @Test
    void growsWhileCoresAreBusyAndIgnoresItsOwnSaving() {
        BasePeriod period = new BasePeriod(new LoopTiming(400_000, 3_000_000, 0, 0, 0, 0), BATCH_PERIOD_NANOS);
        assertThat(settlePeriod(period, 0.7)).isEqualTo(400_000);
        assertThat(settlePeriod(period, 0.95)).isEqualTo(3_000_000);
        assertThat(settlePeriod(period, 0.5)).isEqualTo(3_000_000);
        assertThat(settlePeriod(period, 0.4)).isEqualTo(400_000);
    }

    @Test
    void hasALongerMinimumWithoutLeaders() {
        BasePeriod period = new BasePeriod(new LoopTiming(200_000, 3_000_000, 0, 0, 0, 0), BATCH_PERIOD_NANOS);
        assertThat(settlePeriod(period, 0.1, false, false)).isEqualTo(600_000);
        assertThat(settlePeriod(period, 0.1, false, true)).isEqualTo(200_000);
        assertThat(settlePeriod(period, 0.1, true, false)).isEqualTo(200_000);
    }

    @Test
    void growsAtALowerUtilizationWithBusyLinks() {
        BasePeriod period = new BasePeriod(new LoopTiming(200_000, 3_000_000, 0, 0, 0, 0), BATCH_PERIOD_NANOS);
        assertThat(settlePeriod(period, 0.75, true, false)).isEqualTo(200_000);
        assertThat(settlePeriod(period, 0.75, true, true)).isEqualTo(3_000_000);
        assertThat(settlePeriod(period, 0.43, true, true)).isEqualTo(3_000_000);
    }

    @Test
    void keepsAConfiguredPeriodOfZeroOrAboveTheBusyPeriod() {
        assertThat(settlePeriod(new BasePeriod(new LoopTiming(0, 3_000_000, 0, 0, 0, 0), BATCH_PERIOD_NANOS), 1))
                .isZero();
        assertThat(settlePeriod(
                        new BasePeriod(new LoopTiming(5_000_000, 3_000_000, 0, 0, 0, 0), BATCH_PERIOD_NANOS), 1))
                .isEqualTo(5_000_000);
    }

    @Test
    void measuresNormalPriorityTimeOfAllowedCoresSinceThePreviousCall(@TempDir Path procDirectory) throws IOException {
        Files.createDirectory(procDirectory.resolve("self"));
        Files.writeString(procDirectory.resolve("self/status"), "Name:\tjava\nCpus_allowed_list:\t0-1,3\n");
        Files.writeString(procDirectory.resolve("stat"), "cpu0 500 0 0 0 0 0 0 0 0 0\n");
        CoreMeter meter = new CoreMeter(procDirectory, () -> 3, () -> 0.9);
        Files.writeString(procDirectory.resolve("stat"), """
                cpu  625 75 20 150 25 0 5 0 0 0
                cpu0 505 75 20 0 0 0 0 0 0 0
                cpu1 70 0 0 0 25 0 5 0 0 0
                cpu2 0 0 0 100 0 0 0 0 0 0
                cpu3 50 0 0 50 0 0 0 0 0 0
                intr 1 2 3
                """);
        assertThat(meter.measureUtilization()).isEqualTo(0.5);
        assertThat(meter.measureUtilization()).isZero();
    }

    @Test
    void measuresTheQuotaOnAnIdleHostAndTheCoresOnABusyOne(@TempDir Path procDirectory) throws IOException {
        Files.createDirectory(procDirectory.resolve("self"));
        Files.writeString(procDirectory.resolve("self/status"), "Cpus_allowed_list:\t0-1\n");
        CoreMeter meter = new CoreMeter(procDirectory, () -> 1, () -> 0.9);

        Files.writeString(procDirectory.resolve("stat"), "cpu0 90 0 0 10 0 0 0 0\ncpu1 0 0 0 100 0 0 0 0\n");
        assertThat(meter.measureUtilization()).isEqualTo(0.9);
        Files.writeString(procDirectory.resolve("stat"), "cpu0 190 0 0 10 0 0 0 0\ncpu1 100 0 0 100 0 0 0 0\n");
        assertThat(meter.measureUtilization()).isEqualTo(1);
    }

    @Test
    void measuresZeroWithoutReadableStatistics(@TempDir Path procDirectory) {
        assertThat(new CoreMeter(procDirectory).measureUtilization()).isZero();
    }

    private static long settlePeriod(BasePeriod period, double utilization) {
        return settlePeriod(period, utilization, true, false);
    }

    private static long settlePeriod(BasePeriod period, double utilization, boolean hasLeaders, boolean hasBusyLinks) {
        for (int i = 0; i < 50; i++) {
            period.recordUtilization(utilization, hasLeaders, hasBusyLinks);
        }
        return period.getNanos();
    }
}
