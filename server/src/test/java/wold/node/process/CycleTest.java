package wold.node.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class CycleTest {
    @Test
    void startsTheSendStepHalfAPeriodAfterTheSyncStep() {
        var early = new Cycle.Position(7_100, 1_000);
        assertThat(early.getSyncIndex()).isEqualTo(7);
        assertThat(early.getSendIndex()).isEqualTo(6);
        assertThat(early.getNanosUntilNextStep()).isEqualTo(400);
        assertThat(early.getNanosUntilSendTimeout()).isEqualTo(150);

        var late = new Cycle.Position(7_500, 1_000);
        assertThat(late.getSyncIndex()).isEqualTo(7);
        assertThat(late.getSendIndex()).isEqualTo(7);
        assertThat(late.getNanosUntilNextStep()).isEqualTo(500);
        assertThat(late.getNanosUntilSendTimeout()).isEqualTo(750);
    }

    @Test
    void completesAStepWhenAllLoopsHaveFinishedItInTheSameCycle() {
        var completionCount = new AtomicInteger();
        var step = new StepBarrier(2);
        step.addListener(completionCount::incrementAndGet);
        step.finishStep(0, 7);
        step.finishStep(1, 8);
        assertThat(completionCount).hasValue(0);
        assertThat(step.hasFinished(0, 8)).isFalse();
        assertThat(step.isComplete(8)).isFalse();

        step.finishStep(0, 8);
        assertThat(completionCount).hasValue(1);
        assertThat(step.isComplete(8)).isTrue();

        // A longer period lowers the index.
        step.finishStep(0, 4);
        step.finishStep(1, 4);
        assertThat(completionCount).hasValue(2);
    }
}
