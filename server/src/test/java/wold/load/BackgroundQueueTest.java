package wold.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wold.item.ShardRanges;
import wold.runtime.FaultInjector;
import wold.runtime.LoopContext;
import wold.runtime.ManualClock;

final class BackgroundQueueTest {
    private static final int TICK_MILLIS = 5;
    private static final int WRITE_BYTES_PER_SECOND = 10_000_000;

    private final ManualClock clock = new ManualClock();
    private final LoopContext context =
            new LoopContext(1, 0, 1, clock, new SplittableRandom(1), Runnable::run, FaultInjector.NONE);
    private final BackgroundQueue queue = new BackgroundQueue(
            clock, new AdmissionPolicy(context, new NodeLevels(context, () -> ShardRanges.createEqual(1), _ -> 1)));
    private long writtenBytes;

    @ParameterizedTest
    @CsvSource({"10000000, 4, 1000, 1000", "0, 100, 1000, 1000", "10000000, 5, 9, 11"})
    void limitsPagesOnlyWhileWritesAreDelayed(int writeRate, int delayMillis, int minCount, int maxCount) {
        runTicks(200, writeRate, delayMillis);
        int[] pageCount = {0};
        for (int tick = 0; tick < 1000; tick++) {
            queue.submitTask(60_000, () -> {
                pageCount[0]++;
                queue.chargeBytes(1 << 20);
            });
            runTicks(1, writeRate, delayMillis);
        }
        assertThat(pageCount[0]).isBetween(minCount, maxCount);
        runTicks(1000, writeRate, 0);
        assertThat(pageCount[0]).isEqualTo(1000);
    }

    @ParameterizedTest
    @CsvSource({"20, false", "21, true"})
    void refusesOnlyRequestsAtTheDeadline(int delayMillis, boolean isRefused) {
        runTicks(200, WRITE_BYTES_PER_SECOND, delayMillis);
        queue.chargeBytes(1 << 20);
        List<String> results = new ArrayList<>();
        queue.submitRequest(100, refusal -> results.add(String.valueOf(refusal)));
        queue.submitTask(100, () -> results.add("task"));
        runTicks(19, WRITE_BYTES_PER_SECOND, delayMillis);
        assertThat(results).isEmpty();
        runTicks(1, WRITE_BYTES_PER_SECOND, delayMillis);
        assertThat(results).containsExactly(isRefused ? "LARGE_PAGE" : "null", "task");
    }

    @Test
    void keepsCatchUpFasterThanTheLog() {
        runTicks(1000, WRITE_BYTES_PER_SECOND, 5);
        assertThat(queue.getMaxCatchUpBytesPerSecond()).isBetween(15_000_000L, 18_000_000L);
        runTicks(1, WRITE_BYTES_PER_SECOND, 4);
        assertThat(queue.getMaxCatchUpBytesPerSecond()).isEqualTo(Long.MAX_VALUE);
    }

    private void runTicks(int count, int writeBytesPerSecond, long delayMillis) {
        for (int tick = 0; tick < count; tick++) {
            clock.nowNanos += TICK_MILLIS * 1_000_000L;
            writtenBytes += writeBytesPerSecond / 1000L * TICK_MILLIS;
            queue.tick(writtenBytes, delayMillis * 1_000_000);
        }
    }
}
