package wold.simulation.load;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;

import org.junit.jupiter.api.Test;
import wold.simulation.HotItemLoad;

class HotItemLoadTest {
    /** With the in-site round trip in the hold, about 84% finish in time. */
    @Test
    void finishesHotTransactionsWithinASecondAlthoughInSiteMessagesAreSlow() {
        var load = new HotItemLoad(1, new HotItemLoad.Network(6, 15 * MILLISECOND, 1, false));
        assertThat(load.measureLoad(8, 20 * SECOND).percentWithinSecond()).isGreaterThan(93);
    }
}
