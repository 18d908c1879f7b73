package wold.transaction.index;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BackfillPaceTest {
    private final BackfillPace pace = new BackfillPace();
    private long nowMillis;

    @Test
    void startsSlowlyAndReachesItsLimit() {
        assertThat(countPages(1, 1, false)).isBetween(2, 4);
        countPages(20, 1, false);
        assertThat(countPages(1, 1, false)).isBetween(60, 64);
    }

    @Test
    void fallsToItsMinimumWhileTheLoopIsDelayed() {
        countPages(20, 1, false);
        countPages(4, 1, true);
        assertThat(countPages(10, 1, true)).isEqualTo(10);
    }

    @Test
    void startsSlowlyAgainAfterIdleTime() {
        countPages(20, 1, false);
        nowMillis += 3_000;
        assertThat(countPages(1, 1, false)).isBetween(2, 4);
    }

    @Test
    void needsNoPauseAfterAnEmptyPage() {
        assertThat(countPages(1, 0, true)).isEqualTo(1000);
    }

    private int countPages(int seconds, double pageShare, boolean isLoopDelayed) {
        int pageCount = 0;
        for (long endMillis = nowMillis + 1000L * seconds; nowMillis < endMillis; nowMillis++) {
            if (pace.isPageDue(nowMillis)) {
                pace.startPage(nowMillis, isLoopDelayed);
                pace.recordPage(pageShare);
                pageCount++;
            }
        }
        return pageCount;
    }
}
