package wold.node.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CoreMeterTest {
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
}
