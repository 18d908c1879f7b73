package wold.node.process;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;
import wold.node.config.LoopTiming;

class LoopThreadTest {
    private static final int TASK_COUNT = 20;

    @Test
    void letsTasksAccumulateUntilThePlannedIteration() throws Exception {
        var loop = new LoopThread("loop-0", new LoopTiming(0, 0));
        loop.start(new PacedWork());
        try {
            long startNanos = System.nanoTime();
            for (int i = 0; i < TASK_COUNT; i++) {
                runTask(loop);
            }
            assertThat(System.nanoTime() - startNanos).isGreaterThan(TASK_COUNT / 2 * PacedWork.SLEEP_NANOS);
        } finally {
            loop.stop();
        }
    }

    @Test
    void leavesTasksToTheNextIterationAfterALongOne() throws Exception {
        var loop = new LoopThread("loop-0", new LoopTiming(0, 0));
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
        loop.start(new PacedWork());
        try {
            assertThat(secondIteration.get(10, SECONDS)).isGreaterThan(firstIteration.get());
        } finally {
            loop.stop();
        }
    }

    private static void runTask(Executor loop) throws Exception {
        CompletableFuture.runAsync(() -> {}, loop).get(10, SECONDS);
    }

    private static final class PacedWork implements LoopThread.Work {
        static final long SLEEP_NANOS = MILLISECONDS.toNanos(5);

        @Override
        public void start() {}

        @Override
        public void tick(long lagNanos) {}

        @Override
        public void finishIteration() {}

        @Override
        public long planNextIteration() {
            return SLEEP_NANOS;
        }
    }
}
