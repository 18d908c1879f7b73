package wold.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SyncHistoryTest {
    private final SyncHistory history = new SyncHistory();

    @Test
    void findsTheFirstBatchAfterAnAppend() {
        history.recordSync(10, 15);
        history.recordSync(20, 28);

        assertThat(history.findSyncNanos(10)).isEqualTo(15);
        assertThat(history.findSyncNanos(11)).isEqualTo(28);
        assertThat(history.findSyncNanos(21)).isEqualTo(SyncHistory.UNKNOWN);
    }

    @Test
    void givesNoLaterBatchForAForgottenOne() {
        for (int index = 0; index < 1000; index++) {
            history.recordSync(10L * index, 10L * index + 5);
        }

        assertThat(history.findSyncNanos(15)).isEqualTo(SyncHistory.UNKNOWN);
        assertThat(history.findSyncNanos(9001)).isEqualTo(9015);
    }
}
