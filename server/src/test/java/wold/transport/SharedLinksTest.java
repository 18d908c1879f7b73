package wold.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import wold.codec.ByteWriter;
import wold.runtime.ManualClock;
import wold.runtime.Outbox;
import wold.runtime.PriorityTask;
import wold.runtime.Routes;

class SharedLinksTest {
    private final ManualClock clock = new ManualClock();
    private final List<Runnable> tasks = new ArrayList<>();
    private final List<String> frames = new ArrayList<>();
    private final SharedLinks links = new SharedLinks(
            (nodeId, frame) -> frames.add(nodeId + ":" + Arrays.toString(frame.toByteArray())),
            tasks::add,
            clock,
            () -> 1000);

    @Test
    void sendsPriorityFrameWithEarlierMessagesOfItsLinkAlthoughBudgetIsSpent() {
        links.submitFrame(1, new ByteWriter(1).writeByte(10), 1);
        links.submitFrame(2, new ByteWriter(1).writeByte(20), 1);
        links.submitFrame(2, new ByteWriter(1).writeByte(21), Routes.UNLIMITED_WEIGHT);
        assertThat(tasks).extracting(task -> task instanceof PriorityTask).containsExactly(false, false, true);

        tasks.forEach(Runnable::run);
        links.flushFrames();
        assertThat(frames).containsExactly("2:[20, 21]");
        assertThat(links.hasFrames()).isTrue();
    }

    @Test
    void dividesBudgetInProportionToWeights() {
        int[] frameCountByNodeId = new int[10];
        var ownedLinks = new SharedLinks((nodeId, _) -> frameCountByNodeId[nodeId]++, null, clock, () -> 1000);
        for (int millis = 0; millis < 1200; millis++) {
            clock.nowNanos += 1_000_000;
            for (int nodeId = 0; nodeId < 10; nodeId++) {
                ownedLinks.submitFrame(nodeId, new ByteWriter(1).writeByte(0), nodeId == 0 ? 3 : 1);
            }
            ownedLinks.flushFrames();
        }
        assertThat(Arrays.stream(frameCountByNodeId).sum()).isEqualTo(1200);
        assertThat(frameCountByNodeId[0]).isBetween(270, 330);
        assertThat(Arrays.stream(frameCountByNodeId).skip(1)).allMatch(count -> count >= 90 && count <= 110);
    }

    @Test
    void givesPriorityOnlyToAddressedLoop() {
        List<byte[]> encodedFrames = new ArrayList<>();
        var outbox = new FrameOutbox((_, frame) -> encodedFrames.add(frame.toByteArray()));
        outbox.beginMessage(1, 0, 16);
        outbox.endMessage();
        outbox.beginMessage(1, 4, Outbox.PRIORITY_TYPE);
        outbox.endMessage();
        outbox.flushFrames();
        assertThat(FrameSplitter.splitFrame(encodedFrames.getFirst(), 3).priorityLoopMask())
                .isEqualTo(0b010);
    }
}
