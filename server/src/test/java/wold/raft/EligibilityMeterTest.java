package wold.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumSet;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import wold.runtime.ResourceMeter;

class EligibilityMeterTest implements ResourceMeter {
    private final EligibilityMeter meter = new EligibilityMeter();
    private long nowNanos;
    private long waitNanos;

    @BeforeEach
    void attachResourceMeter() {
        meter.setResourceMeter(this);
    }

    @Test
    void staysEligibleUnderItsOwnOverloadAndThroughAPause() {
        assertThat(runTicks(2_000, 10, true)).containsExactly(LeaderEligibility.ELIGIBLE);
        nowNanos += MILLISECONDS.toNanos(900);
        waitNanos += MILLISECONDS.toNanos(900);
        assertThat(runTicks(2_000, 10, true)).containsExactly(LeaderEligibility.ELIGIBLE);
    }

    @Test
    void keepsItsLeadersWhileContentionDelaysNoRequest() {
        assertThat(runTicks(2_000, 60, false)).containsExactly(LeaderEligibility.ELIGIBLE, LeaderEligibility.CONTENDED);
        assertThat(meter.requiresHandover()).isFalse();
    }

    @Test
    void staysStarvedWithoutLeadersUntilTheContentionEnds() {
        assertThat(runTicks(400, 55, true)).contains(LeaderEligibility.STARVED);
        assertThat(runTicks(60_000, 30, false)).containsExactly(LeaderEligibility.STARVED);
        assertThat(meter.requiresHandover()).isTrue();

        assertThat(runTicks(2_000, 10, false)).contains(LeaderEligibility.ELIGIBLE);
        assertThat(meter.requiresHandover()).isFalse();
    }

    @Test
    void reportsASlowDiskOnlyIfMostSyncsAreSlow() {
        for (int syncMillis : new int[] {1, 1, 300, 300, 1, 300}) {
            assertThat(recordSync(syncMillis)).isEqualTo(LeaderEligibility.ELIGIBLE);
        }
        assertThat(recordSync(300)).isEqualTo(LeaderEligibility.SLOW_DISK);
        assertThat(meter.requiresHandover()).isFalse();
    }

    private LeaderEligibility recordSync(int syncMillis) {
        meter.recordSync(MILLISECONDS.toNanos(syncMillis));
        meter.recordDiskState(false, false);
        return meter.getEligibility();
    }

    /** Returns every value that the meter had. */
    private Set<LeaderEligibility> runTicks(int durationMillis, int waitPercent, boolean isSaturated) {
        Set<LeaderEligibility> observed = EnumSet.noneOf(LeaderEligibility.class);
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 5) {
            nowNanos += MILLISECONDS.toNanos(5);
            waitNanos += MILLISECONDS.toNanos(5) * waitPercent / 100;
            meter.recordLoad(nowNanos, MILLISECONDS.toNanos(5), isSaturated);
            observed.add(meter.getEligibility());
        }
        return observed;
    }

    @Override
    public ThreadTimes readThreadTimes() {
        return new ThreadTimes(0, waitNanos);
    }

    @Override
    public DiskUsage getDiskUsage() {
        return NONE.getDiskUsage();
    }
}
