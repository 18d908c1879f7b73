package wold.node.process;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import wold.runtime.ManualClock;

class DrainSequenceTest {
    /** The time that the manual and the systemd unit state. */
    private static final Duration MAX_STOP_DURATION = Duration.ofSeconds(22);

    private static final List<String> STEP_NAMES =
            List.of("handover", "pin", "listener", "announcement", "refusal", "exit");

    private final ManualClock clock = new ManualClock();
    private final Map<String, Duration> startTimeByStep = new LinkedHashMap<>();
    private final List<String> warnings = new ArrayList<>();
    private Future<Integer> leaderCount = completedFuture(0);
    private Future<Integer> unpinnedCount = completedFuture(0);
    private Future<Integer> requestCount = completedFuture(0);
    private Future<?> otherResult = completedFuture(null);

    @Test
    void stopsAnIdleNodeWithinASecond() {
        assertThat(runStop()).isLessThan(Duration.ofSeconds(1));
        assertThat(warnings).isEmpty();
    }

    @Test
    void stopsInTimeAlthoughLeadersPinsAndRequestsRemain() {
        leaderCount = completedFuture(3);
        unpinnedCount = completedFuture(2);
        requestCount = completedFuture(1);

        assertThat(runStop()).isLessThan(MAX_STOP_DURATION);
        assertThat(warnings)
                .containsExactly(
                        "stopping with 3 leaders left",
                        "stopping with 2 replicas for which no partner attests left",
                        "stopping with 1 requests or responses left");
        assertThat(measureInterval("pin", "listener")).isGreaterThan(Duration.ofSeconds(1));
        assertThat(measureInterval("refusal", "exit")).isGreaterThanOrEqualTo(Duration.ofSeconds(5));
    }

    @Test
    void stopsInTimeAlthoughTheLoopsAndTheLogAreBlocked() {
        otherResult = leaderCount = unpinnedCount = requestCount = new CompletableFuture<>();

        assertThat(runStop()).isLessThan(MAX_STOP_DURATION);
        assertThat(warnings).hasSize(3);
    }

    @Test
    void waitsSevenSecondsForAPinAfterAQuickHandover() {
        unpinnedCount = completedFuture(2);

        runStop();
        assertThat(measureInterval("pin", "listener").toSeconds()).isEqualTo(7);
    }

    private Duration measureInterval(String firstStep, String lastStep) {
        return startTimeByStep.get(lastStep).minus(startTimeByStep.get(firstStep));
    }

    private Duration runStop() {
        new DrainSequence(new RecordingSteps(), clock, nanos -> clock.nowNanos += nanos).runStop();
        assertThat(startTimeByStep.keySet()).containsExactlyElementsOf(STEP_NAMES);
        return Duration.ofNanos(clock.nowNanos);
    }

    private final class RecordingSteps implements DrainSequence.Steps {
        @Override
        public void beginHandover() {
            recordStep("handover");
        }

        @Override
        public Future<Integer> countLeaders() {
            return leaderCount;
        }

        @Override
        public Future<Integer> pinQuorums() {
            recordStep("pin");
            return unpinnedCount;
        }

        @Override
        public Future<?> closeListener() {
            recordStep("listener");
            return otherResult;
        }

        @Override
        public void announceShutdown() {
            recordStep("announcement");
        }

        @Override
        public void refuseRequests() {
            recordStep("refusal");
        }

        @Override
        public Future<Integer> countUnfinishedWork() {
            return requestCount;
        }

        @Override
        public void logWarning(String message) {
            warnings.add(message);
        }

        @Override
        public Future<?> logExit() {
            recordStep("exit");
            return otherResult;
        }

        private void recordStep(String name) {
            startTimeByStep.putIfAbsent(name, Duration.ofNanos(clock.nowNanos));
        }
    }
}
