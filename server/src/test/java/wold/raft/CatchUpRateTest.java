package wold.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.api.Test;

class CatchUpRateTest {
    /** The whole backlog stays in memory. */
    private static final int LARGE_LOG_BYTES = 1 << 20;
    /** Most of the backlog is spilled to the disk. */
    private static final int SMALL_LOG_BYTES = 8 << 10;

    @Test
    void keepsTheRateWhenTheTicksOfABusyLeaderAreLate() {
        assertThat(measureCatchUpMillis(20, LARGE_LOG_BYTES))
                .isCloseTo(measureCatchUpMillis(5, LARGE_LOG_BYTES), withinPercentage(10));
    }

    @Test
    void limitsTheBurstOfOneTick() {
        assertThat(measureCatchUpMillis(40, LARGE_LOG_BYTES))
                .isCloseTo(2 * measureCatchUpMillis(20, LARGE_LOG_BYTES), withinPercentage(10));
    }

    @Test
    void sendsSpilledEntriesAtTheRateOfEntriesInMemory() {
        assertThat(measureCatchUpMillis(20, SMALL_LOG_BYTES))
                .isCloseTo(measureCatchUpMillis(20, LARGE_LOG_BYTES), withinPercentage(10));
    }

    /** Returns the simulated time in which a restarted follower receives a backlog of about 50 windows. */
    private static long measureCatchUpMillis(int tickIntervalMillis, int maxLogBytes) {
        TestCluster cluster =
                TestCluster.startCluster(3, 3, 1, TestCluster.SMALL_SETTINGS.withMaxLogBytes(maxLogBytes));
        cluster.roundTripMillis = 10;
        cluster.getNode(3).crash();
        cluster.runUnderLoad(80_000);
        cluster.tickIntervalNanos = MILLISECONDS.toNanos(tickIntervalMillis);

        long startNanos = cluster.nowNanos;
        cluster.getNode(3).start();
        cluster.runUntil(60_000, cluster::hasConverged);
        assertThat(cluster.countSnapshots()).isZero();
        return NANOSECONDS.toMillis(cluster.nowNanos - startNanos);
    }
}
