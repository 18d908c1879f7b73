package wold.node.process;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wold.node.config.Resources;
import wold.storage.checkpoint.ReplaySize;

/** A node with 512 MiB replays 72 MiB, and one with 3,000 MiB 225 MiB. Checkpoints keep the log below 170 MiB. */
class RestartCheckTest {
    @ParameterizedTest
    @CsvSource({"80, 0", "10, 12"})
    void refusesLoweredMemoryThatMayNotReplayTheLogAtTheStop(long logMib, long mibPerSecond) {
        assertThatThrownBy(() -> checkRestart(3072, 512, logMib, mibPerSecond))
                .hasMessageContainingAll("memory_mib=512", "restore memory_mib=3072");
    }

    @Test
    void refusesSlightlyLoweredMemoryWhileACheckpointIsLate() {
        assertThatThrownBy(() -> checkRestart(3072, 3000, 180, 12)).hasMessageContaining("memory_mib=3000");
    }

    @ParameterizedTest
    @CsvSource({"3072, 512, 10, 1", "3072, 3000, 100, 12", "512, 512, 500, 12", "512, 3072, 500, 12"})
    void acceptsAShortLogOrMemoryThatIsNotLowered(int runningMib, int nextMib, long logMib, long mibPerSecond) {
        assertThatCode(() -> checkRestart(runningMib, nextMib, logMib, mibPerSecond))
                .doesNotThrowAnyException();
    }

    private static void checkRestart(int runningMib, int nextMib, long logMib, long mibPerSecond) {
        RestartCheck.checkReplayLimit(
                new Resources(1, runningMib, false),
                new Resources(1, nextMib, false),
                new ReplaySize(logMib << 20, mibPerSecond << 20, 170 << 20));
    }
}
