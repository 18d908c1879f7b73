package wold.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wold.raft.RaftMessage;
import wold.raft.RaftSettings;

class CatchUpTimerTest {
    private final Scheduler scheduler = new Scheduler(1, null);
    private final SimulationSettings smallSettings = Stream.generate(
                    () -> SimulationSettings.drawSettings(scheduler, false))
            .filter(SimulationSettings::hasSmallLimits)
            .findFirst()
            .orElseThrow();

    @Test
    void excludesASnapshotOnlyOnce() {
        var timer = new CatchUpTimer(scheduler, smallSettings);
        sendSnapshot(timer, 80 * MILLISECOND);
        assertThat(timer.getElapsedNanos()).isZero();
        sendSnapshot(timer, 80 * MILLISECOND);
        assertThat(timer.getElapsedNanos()).isBetween(79 * SECOND, 80 * SECOND);
    }

    @Test
    void countsTheTimeBeyondOneRoundTripPerChunk() {
        var timer = new CatchUpTimer(scheduler, smallSettings);
        sendSnapshot(timer, 300 * MILLISECOND);
        assertThat(timer.getElapsedNanos()).isGreaterThan(60 * SECOND);
    }

    @Test
    void excludesNothingUnderStandardLimits() {
        var timer = new CatchUpTimer(scheduler, SimulationSettings.createStandard(1, 1));
        sendSnapshot(timer, 80 * MILLISECOND);
        assertThat(timer.getElapsedNanos()).isEqualTo(80 * SECOND);
    }

    @Test
    void countsTheTimeOfAnUnusedPartOfTheWindow() {
        var timer = new CatchUpTimer(scheduler, smallSettings);
        sendSnapshot(timer, 150 * MILLISECOND, 4);
        assertThat(timer.getElapsedNanos()).isGreaterThan(60 * SECOND);
    }

    /** Two snapshots each send one chunk at the same instants. Only a byte window of one receiver would force them to alternate. */
    @ParameterizedTest
    @CsvSource({"1,256", "2,1024"})
    void excludesOneRoundTripForConcurrentSnapshots(int secondReceiverId, int chunkBytes) {
        var singleTimer = new CatchUpTimer(scheduler, smallSettings);
        var timer = new CatchUpTimer(scheduler, smallSettings);
        RaftSettings limits = QuiescenceCheckTest.createLimits(4 << 10, 1024, 1);
        for (int sequence = 0; sequence < 1_000; sequence++) {
            var chunk = new RaftMessage.SnapshotChunk(1, 1, 1, 1, sequence, false, new byte[chunkBytes]);
            singleTimer.recordChunk(1, 0, chunk, limits);
            timer.recordChunk(1, 0, chunk, limits);
            timer.recordChunk(secondReceiverId, 1, chunk, limits);
            scheduler.runFor(300 * MILLISECOND);
        }

        assertThat(timer.getElapsedNanos()).isGreaterThan(60 * SECOND).isEqualTo(singleTimer.getElapsedNanos());
    }

    private void sendSnapshot(CatchUpTimer timer, long intervalNanos) {
        sendSnapshot(timer, intervalNanos, 1);
    }

    private void sendSnapshot(CatchUpTimer timer, long intervalNanos, int windowChunks) {
        for (int sequence = 0; sequence < 1_000; sequence++) {
            timer.recordChunk(
                    1,
                    0,
                    new RaftMessage.SnapshotChunk(1, 1, 1, 1, sequence, false, new byte[256]),
                    QuiescenceCheckTest.createLimits(4 << 10, 1024, windowChunks));
            scheduler.runFor(intervalNanos);
        }
    }
}
