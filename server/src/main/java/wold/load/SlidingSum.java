package wold.load;

/** The sum of the values of the last few intervals, the current one included. */
final class SlidingSum {
    private final long[] totalsAtIntervalStart;
    private int oldestIndex;
    private long total;
    private long expiredTotal;

    SlidingSum(int intervalCount) {
        totalsAtIntervalStart = new long[intervalCount];
    }

    void addValue(long value) {
        total += value;
    }

    void startInterval() {
        totalsAtIntervalStart[oldestIndex] = total;
        oldestIndex = (oldestIndex + 1) % totalsAtIntervalStart.length;
        expiredTotal = totalsAtIntervalStart[oldestIndex];
    }

    long getSum() {
        return total - expiredTotal;
    }
}
