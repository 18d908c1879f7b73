package wold.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import wold.codec.ByteWriter;
import wold.runtime.SendSchedule;

class SharedLinksTest {
    private static final int DIMENSION_COUNT = 4;

    private final List<String> frames = new ArrayList<>();
    private final SharedLinks links =
            new SharedLinks((nodeId, frame) -> frames.add(nodeId + ":" + Arrays.toString(frame.toByteArray())), null);

    @Test
    void sendsOneMergedFramePerDueLink() {
        submitToEachDimension();
        links.submitFrame(9, new ByteWriter(1).writeByte(20), SendSchedule.EVERY_CYCLE);
        links.submitFrame(9, new ByteWriter(1).writeByte(21), SendSchedule.EVERY_CYCLE);
        assertThat(flushCycle(1)).containsExactlyInAnyOrder("1:[1]", "9:[20, 21]");
        assertThat(flushCycle(2)).containsExactly("2:[2]");
        assertThat(flushCycle(3)).containsExactly("3:[3]");
        assertThat(flushCycle(4)).containsExactly("0:[0]");
        assertThat(links.hasFrames()).isFalse();
    }

    @Test
    void sendsTheLinksOfSkippedCycles() {
        submitToEachDimension();
        assertThat(flushCycle(3)).containsExactlyInAnyOrder("1:[1]", "2:[2]", "3:[3]");
    }

    @Test
    void sendsAllLinksWhenTheIndexDecreases() {
        assertThat(flushCycle(100)).isEmpty();
        submitToEachDimension();
        assertThat(flushCycle(50)).hasSize(DIMENSION_COUNT);
    }

    private void submitToEachDimension() {
        for (int dimension = 0; dimension < DIMENSION_COUNT; dimension++) {
            links.submitFrame(
                    dimension, new ByteWriter(1).writeByte(dimension), new SendSchedule(DIMENSION_COUNT, dimension));
        }
    }

    private List<String> flushCycle(long cycleIndex) {
        frames.clear();
        links.flushDueFrames(cycleIndex);
        return frames;
    }
}
