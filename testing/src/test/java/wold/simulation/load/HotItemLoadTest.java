package wold.simulation.load;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;

import org.junit.jupiter.api.Test;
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
    /** With the in-site round trip in the hold, about 84% finish in time. */
    @Test
    void finishesHotTransactionsWithinASecondAlthoughInSiteMessagesAreSlow() {
        var load = new HotItemLoad(1, new HotItemLoad.Network(6, 15 * MILLISECOND, 1, false));
        assertThat(load.measureLoad(8, 20 * SECOND).percentWithinSecond()).isGreaterThan(93);
    }
}
