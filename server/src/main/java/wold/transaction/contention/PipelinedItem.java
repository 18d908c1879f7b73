package wold.transaction.contention;

/** The recent use of a contended item in a pipelined table. */
public final class PipelinedItem {
    /** With fewer recent writes, a condition check takes a shared mark and saves a round trip. */
    private static final int MIN_WRITE_COUNT_FOR_CHECKS = 3;

    // Both counts are halved every second.
    private int recentWriteCount;
    private int recentCheckCount;

    private long lastFinalVoteIndex;
    private long reservationEndMillis = Long.MIN_VALUE;

    /** Counts a request, and returns the number of recent requests that its mark would reject, or 0 if negligible. */
    public int countRequest(boolean isWrite) {
        if (isWrite) {
            return ++recentWriteCount + recentCheckCount;
        }
        recentCheckCount++;
        return recentWriteCount < MIN_WRITE_COUNT_FOR_CHECKS ? 0 : recentWriteCount;
    }

    /** Returns the log index of the final vote before the one at {@code voteIndex}. */
    public long replaceFinalVoteIndex(long voteIndex) {
        long previousIndex = lastFinalVoteIndex;
        lastFinalVoteIndex = voteIndex;
        return previousIndex;
    }

    /** Returns whether condition checks are rejected, so that the shared marks drain for a writer's retry. */
    public boolean isReserved(long nowMillis) {
        return nowMillis < reservationEndMillis;
    }

    public void endReservation() {
        reservationEndMillis = Long.MIN_VALUE;
    }

    void reserveUntil(long endMillis) {
        reservationEndMillis = endMillis;
    }

    void halveCounts() {
        recentWriteCount /= 2;
        recentCheckCount /= 2;
    }
}
