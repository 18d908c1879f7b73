package wold.node.process;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class SyncPacerTest {
    private final CountDownLatch firstSync = new CountDownLatch(1);
    private final CountDownLatch secondSync = new CountDownLatch(1);

    @Test
    void startsTheNextSyncWhenAllLoopsHaveFinishedTheSyncStep() throws Exception {
        var cycle = new Cycle(2, () -> HOURS.toNanos(1), () -> 0);
        startTwoSyncs(cycle);
        cycle.syncStep.finishStep(0, 0);
        assertThat(secondSync.await(100, MILLISECONDS)).isFalse();
        cycle.syncStep.finishStep(1, 0);
        assertThat(secondSync.await(10, SECONDS)).isTrue();
    }

    @Test
    void startsTheNextSyncWithoutALateLoop() throws Exception {
        startTwoSyncs(new Cycle(2, () -> CyclePeriod.MAX_NANOS, () -> 0));
        assertThat(secondSync.await(10, SECONDS)).isTrue();
    }

    private void startTwoSyncs(Cycle cycle) throws InterruptedException {
        var pacer = new SyncPacer(
                Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().factory()), cycle);
        pacer.execute(() -> {
            pacer.execute(secondSync::countDown);
            firstSync.countDown();
        });
        assertThat(firstSync.await(10, SECONDS)).isTrue();
    }
}
