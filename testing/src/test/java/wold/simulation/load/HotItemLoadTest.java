package wold.simulation.load;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;

import org.junit.jupiter.api.Test;
import wold.simulation.HotItemLoad;

class HotItemLoadTest {

    @Test
    void finishesNearlyAllHotTransactionsWhileAllSitesAreUp() {
        var load = new HotItemLoad(1, new HotItemLoad.Network(1, MILLISECOND / 5, 1, false));
        load.setPeriods("a", 8 * MILLISECOND, 12 * MILLISECOND);

        assertNearlyAllFinishWithinASecond(load);
    }

    @Test
    void finishesNearlyAllHotTransactionsAfterASiteLoss() {
        var load = new HotItemLoad(1, new HotItemLoad.Network(1, MILLISECOND / 5, 1, false));
        load.killSite("a");
        load.setPeriods("b", 8 * MILLISECOND, 12 * MILLISECOND);

        assertNearlyAllFinishWithinASecond(load);
    }

    @Test
    void finishesNearlyAllTransactionsOnTwoHotShardsAfterASiteLoss() {
        var load = new HotItemLoad(1, new HotItemLoad.Network(2, MILLISECOND / 2, 1, false));
        load.killSite("a");
        load.setPeriods("b", 5 * MILLISECOND, 5 * MILLISECOND);
        load.setTraffic(10, true);
        assertThat(load.measureLoad(12, 20 * SECOND).percentWithinSecond()).isGreaterThan(99);
    }

    private static void assertNearlyAllFinishWithinASecond(HotItemLoad load) {
        assertThat(load.measureLoad(12, 20 * SECOND).percentWithinSecond()).isGreaterThan(99.5);
    }

    @Test
    void finishesHotTransactionsWithinASecondAlthoughInSiteMessagesAreSlow() {
        var load = new HotItemLoad(1, new HotItemLoad.Network(6, 15 * MILLISECOND, 1, false));
        assertNearlyAllFinishWithinASecond(load);
    }
}
