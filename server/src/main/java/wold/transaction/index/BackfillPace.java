package wold.transaction.index;

/**
 * The rate at which one loop starts the pages of its backfills: additive increase, multiplicative decrease. A row costs every replica a write, so a
 * burst of pages overloads a busy node before its delay shows (journal/global-indexes.md).
 */
final class BackfillPace {
    private static final double MIN_PAGES_PER_SECOND = 1;
    private static final double INITIAL_PAGES_PER_SECOND = 2;
    private static final double MAX_PAGES_PER_SECOND = 64;
    private static final double INCREASE_PER_SECOND = 4;
    private static final double DECREASE_FACTOR = 0.7;

    /** After this long without a page, the rate is outdated. */
    private static final int IDLE_MILLIS = 2_000;

    private double pagesPerSecond = INITIAL_PAGES_PER_SECOND;
    private double lastPageShare;
    private long lastStartMillis = Long.MIN_VALUE / 2;

    boolean isPageDue(long nowMillis) {
        return nowMillis - lastStartMillis >= 1000 * lastPageShare / pagesPerSecond;
    }

    void startPage(long nowMillis, boolean isLoopDelayed) {
        long elapsedMillis = nowMillis - lastStartMillis;
        lastStartMillis = nowMillis;
        lastPageShare = 1;
        if (elapsedMillis > IDLE_MILLIS) {
            pagesPerSecond = INITIAL_PAGES_PER_SECOND;
        } else if (isLoopDelayed) {
            pagesPerSecond = Math.max(MIN_PAGES_PER_SECOND, pagesPerSecond * DECREASE_FACTOR);
        } else {
            pagesPerSecond =
                    Math.min(MAX_PAGES_PER_SECOND, pagesPerSecond + INCREASE_PER_SECOND * elapsedMillis / 1000);
        }
    }

    /** {@code share} is the size of the page, relative to a full one. A page counts as full until it is read. */
    void recordPage(double share) {
        lastPageShare = Math.min(1, share);
    }
}
