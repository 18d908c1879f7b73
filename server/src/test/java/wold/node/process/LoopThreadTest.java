package wold.node.process;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;
import wold.node.config.LoopTiming;
import wold.runtime.PriorityTask;

class LoopThreadTest {
    private static final long PERIOD_NANOS = MILLISECONDS.toNanos(10);
    private static final int TASK_COUNT = 100;

    @Test
    void runsPriorityTasksBetweenTheIterationsOfALongPeriod() throws Exception {
        var loop = new LoopThread("loop-0", new LoopTiming(PERIOD_NANOS, 0, 0, 0, 0, 0), () -> PERIOD_NANOS);
        loop.start(new ListeningWork());
        try {
            // Back-to-back tasks make the loop pace itself after 32 periods.
            while (!loop.isPacing()) {
                runTask(loop);
            }
            long firstIterationCount = loop.getIterationCount();
            for (int i = 0; i < TASK_COUNT; i++) {
                runTask(task -> loop.execute(new PriorityTask(task)));
            }
            assertThat(loop.getIterationCount() - firstIterationCount).isLessThan(TASK_COUNT - 1);
        } finally {
            loop.stop();
        }
    }

    @Test
    void leavesTasksToTheNextIterationAfterALongOne() throws Exception {
        var loop = new LoopThread("loop-0", new LoopTiming(PERIOD_NANOS, 0, 0, 0, 0, 0), () -> PERIOD_NANOS);
        var firstIteration = CompletableFuture.supplyAsync(
                () -> {
                    for (long endNanos = System.nanoTime() + MILLISECONDS.toNanos(250);
                            System.nanoTime() < endNanos; ) {
                        Thread.onSpinWait();
                    }
                    return loop.getIterationCount();
                },
                loop);
        var secondIteration = CompletableFuture.supplyAsync(loop::getIterationCount, loop);
        loop.start(new ListeningWork());
        try {
            assertThat(secondIteration.get(10, SECONDS)).isGreaterThan(firstIteration.get());
        } finally {
            loop.stop();
        }
    }

    private static void runTask(Executor loop) throws Exception {
        CompletableFuture.runAsync(() -> {}, loop).get(10, SECONDS);
    }

    private static final class ListeningWork implements LoopThread.Work {
        @Override
        public void start() {}

        @Override
        public void tick(long lagNanos) {}

        @Override
        public void finishIteration() {}

        @Override
        public boolean expectsPriorityFrames() {
            return true;
        }
    }
}
