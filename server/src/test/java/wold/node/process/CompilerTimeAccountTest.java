package wold.node.process;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wold.node.process.CompilerTimeAccount.Sample;
import wold.runtime.ResourceMeter.ThreadTimes;

class CompilerTimeAccountTest {
    /** Each value is the increase in one interval of 100 ns. */
    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "the compilers take the rest of the core, 40, 100, 0, 150, 100",
        "the compilers run while the loop is idle, 30, 35, 0, 100, 35",
        "another process takes half of the core, 45, 100, 50, 100, 50",
        "another process delays a lightly loaded loop, 18, 30, 55, 100, 18",
        "the process is stopped for half of the time, 50, 100, 70, 100, 50",
        "the collector takes the rest of the core, 40, 100, 0, 0, 40"
    })
    void countsOnlyTheWaitForCompilersAsCpuTime(
            String description,
            long cpuNanos,
            long busyNanos,
            long unusedNanosPerCore,
            long compilationNanos,
            long expectedCpuNanos) {
        var account = new CompilerTimeAccount();
        for (int count = 1; count <= 3; count++) {
            var sample = new Sample(
                    new ThreadTimes(count * cpuNanos, count * busyNanos),
                    count * unusedNanosPerCore,
                    count * compilationNanos);
            assertThat(account.addSample(sample))
                    .as(description)
                    .isEqualTo(new ThreadTimes(count * expectedCpuNanos, count * busyNanos));
        }
    }
}
