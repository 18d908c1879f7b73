package wold.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import wold.gateway.http.StreamedBody;
import wold.load.AdmissionPolicy;
import wold.load.Refusal;
import wold.runtime.ManualClock;

/** Generating a chunk takes 1 ms of the virtual clock. */
class ResponseMeasurerTest {
    private final ManualClock clock = new ManualClock();
    private final GatewayFixture fixture = new GatewayFixture();
    private final ResponseMeasurer measurer =
            new ResponseMeasurer(clock, new AdmissionPolicy(fixture.createContext(Runnable::run), fixture.levels));
    private final List<Refusal> refusals = new ArrayList<>();
    private int generatedChunkCount;

    @Test
    void boundsTimeOfIteration() {
        queueBody(150, true);
        measurer.runIteration(1);

        assertThat(generatedChunkCount).isEqualTo(10);
        assertThat(refusals).isEmpty();
    }

    @Test
    void yieldsToOtherRequests() {
        queueBody(150, true);
        measurer.runIteration(1 + AdmissionPolicy.MIN_IN_FLIGHT_COUNT);
        // The iterator generates one chunk ahead.
        assertThat(generatedChunkCount).isEqualTo(2);
    }

    @Test
    void refusesOnlyReadsBehindBacklog() {
        queueBody(300, true);
        queueBody(300, true);
        queueBody(300, false);
        runTasks();

        assertThat(refusals).containsExactly(null, Refusal.RESPONSE_BACKLOG, null);
        assertThat(generatedChunkCount).isEqualTo(600);
    }

    @Test
    void refusesNothingAfterPause() {
        queueBody(1, true);
        clock.nowNanos += 1_000_000_000;
        runTasks();

        assertThat(refusals).containsOnlyNulls();
    }

    private void queueBody(int chunkCount, boolean isRefusable) {
        Iterable<byte[]> chunks =
                () -> Stream.generate(this::generateChunk).limit(chunkCount).iterator();
        measurer.queueBody(new StreamedBody(chunks, 0), isRefusable, refusals::add);
    }

    private byte[] generateChunk() {
        generatedChunkCount++;
        clock.nowNanos += 1_000_000;
        return new byte[1];
    }

    private void runTasks() {
        while (measurer.hasTasks()) {
            measurer.runIteration(1);
        }
    }
}
