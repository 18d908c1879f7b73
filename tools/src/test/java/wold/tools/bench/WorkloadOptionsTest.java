package wold.tools.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;
import wold.tools.bench.driver.ClientKind;
import wold.tools.bench.workload.Schedule;

final class WorkloadOptionsTest {
    @Test
    void offersEachPhaseItsFactor() {
        Schedule schedule = createSchedule("--phase-factors 0.5,3,0.8");
        assertThat(DoubleStream.of(19_999, 24_999, 25_000, 27_999, 28_000, 80_000)
                        .map(schedule::getLoadFactor))
                .containsExactly(0.5, 0.5, 3.0, 3.0, 0.8, 0.8);
        assertThat(schedule.getPeakRate()).isEqualTo(30_000);
    }

    @Test
    void lowersLoadAfterBurst() {
        Schedule schedule = createSchedule("--variant burst --burst-factor 2");
        assertThat(DoubleStream.of(19_999, 20_000, 49_999, 50_000).map(schedule::getLoadFactor))
                .containsExactly(1.0, 2.0, 2.0, 0.8);
    }

    @ParameterizedTest
    @ValueSource(strings = {"1,2", "1,2,3,4", "1,0,1", "1,NaN,1", "1,101,1", "1,1,1 --variant burst"})
    void rejectsInvalidPhaseFactors(String arguments) {
        assertThatThrownBy(() -> createSchedule("--phase-factors " + arguments))
                .isInstanceOf(BenchException.class)
                .hasMessageContaining("--phase-factors");
    }

    private static Schedule createSchedule(String arguments) {
        var options = new WorkloadOptions();
        new CommandLine(options).parseArgs(arguments.split(" "));
        return options.createPlan(ClientKind.WOLD, List.of(5, 8)).schedule();
    }
}
