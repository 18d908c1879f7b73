package wold.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.api.Test;

class CatchUpRateTest {
    @Test
    void keepsTheRateWhenTheTicksOfABusyLeaderAreLate() {
        assertThat(measureCatchUpMillis(20)).isCloseTo(measureCatchUpMillis(5), withinPercentage(10));
    }

    @Test
    void limitsTheBurstOfOneTick() {
        assertThat(measureCatchUpMillis(40)).isCloseTo(2 * measureCatchUpMillis(20), withinPercentage(10));
    }

    /** Returns the simulated time in which a restarted follower receives a backlog of about 50 windows. */
    private static long measureCatchUpMillis(int tickIntervalMillis) {
        TestCluster cluster = TestCluster.startCluster(3, 3, 1, TestCluster.SMALL_SETTINGS.withMaxLogBytes(1 << 20));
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
