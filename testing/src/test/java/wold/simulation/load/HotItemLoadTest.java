package wold.simulation.load;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import wold.simulation.HotItemLoad;

class HotItemLoadTest {
    /** Without the priority path a hold has 25 ms of periods, and about 75% finish in time. */
    @Test
    void finishesHotTransactionsAfterASiteLossAlthoughPeriodsAreLong() {
        var load = new HotItemLoad(1, new HotItemLoad.Network(1, MILLISECOND / 5, 1, false));
        load.killSite("a");
        load.setPeriods("b", 8 * MILLISECOND, 12 * MILLISECOND);

        assertThat(load.measureLoad(12, 30 * SECOND).percentWithinSecond()).isGreaterThan(94);
    }

    @Test
    void finishesNearlyAllHotTransactionsWhileAllSitesAreUp() {
        var load = new HotItemLoad(1, new HotItemLoad.Network(1, MILLISECOND / 5, 1, false));
        load.setPeriods("a", 8 * MILLISECOND, 12 * MILLISECOND);

        assertNearlyAllFinishWithinASecond(load);
    }

    @Test
    @ExpectedToFail(
            value = "At the other two sites' round trip of 80 ms, a hot item is marked over 80% of the time",
            withExceptions = AssertionError.class)
    void finishesNearlyAllHotTransactionsAfterASiteLoss() {
        var load = new HotItemLoad(1, new HotItemLoad.Network(1, MILLISECOND / 5, 1, false));
        load.killSite("a");
        load.setPeriods("b", 8 * MILLISECOND, 12 * MILLISECOND);

        assertNearlyAllFinishWithinASecond(load);
    }

    private static void assertNearlyAllFinishWithinASecond(HotItemLoad load) {
        assertThat(load.measureLoad(12, 20 * SECOND).percentWithinSecond()).isGreaterThan(99.5);
    }

    /** With the in-site round trip in the hold, about 84% finish in time. */
    @Test
    void finishesHotTransactionsWithinASecondAlthoughInSiteMessagesAreSlow() {
        var load = new HotItemLoad(1, new HotItemLoad.Network(6, 15 * MILLISECOND, 1, false));
        assertThat(load.measureLoad(8, 20 * SECOND).percentWithinSecond()).isGreaterThan(93);
    }
}
