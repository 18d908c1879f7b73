package wold.tools.bench.driver;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SettlementQueueTest {
    private int startedCount;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void limitsSettlementsUntilLoadEndsOrTokensAge(boolean hasLoadEnded) {
        var queue = new SettlementQueue(2000);
        for (int index = 0; index < 1000; index++) {
            queue.addSettlement(0, () -> startedCount++);
        }
        queue.startSettlements(1, false);
        assertThat(startedCount).isEqualTo(3);
        queue.finishSettlement();
        queue.startSettlements(2, false);
        assertThat(startedCount).isEqualTo(4);
        queue.startSettlements(hasLoadEnded ? 3 : SettlementQueue.URGENT_AGE_NANOS, hasLoadEnded);
        assertThat(startedCount).isEqualTo(1 + SettlementQueue.URGENT_CONCURRENCY);
    }
}
