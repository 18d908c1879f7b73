package wold.raft.leadership;

/** What a loop's acknowledgements say about the delay that it would give as a leader. */
public record LoadReport(int delayMillis, int sparePercent) {
    public static final LoadReport IDLE = new LoadReport(0, 100);

    /** A loop that refuses every write, and still serves reads. It exceeds any measured delay. */
    public static final int FULL_DISK_MILLIS = 10_000;

    /** A loop whose disk operation is overdue. */
    public static final int BLOCKED_DISK_MILLIS = 40_000;

    /** Cluster version 5 has only these codes, which precede those of version 6. */
    private static final int[] DELAY_MILLIS_BY_VERSION_5_CODE = {0, 10, 50, 200, FULL_DISK_MILLIS, BLOCKED_DISK_MILLIS};

    private static final int VERSION_5_CODE_COUNT = DELAY_MILLIS_BY_VERSION_5_CODE.length;
    private static final int PERCENT_VALUE_COUNT = 101;

    public static LoadReport decode(int code) {
        int value = code - VERSION_5_CODE_COUNT;
        return value < 0
                ? new LoadReport(DELAY_MILLIS_BY_VERSION_5_CODE[code], 100)
                : new LoadReport(value / PERCENT_VALUE_COUNT, 100 - value % PERCENT_VALUE_COUNT);
    }

    /** Returns a non-negative number below 2^22. */
    public int encode(boolean isVersion6Active) {
        if (isVersion6Active) {
            return VERSION_5_CODE_COUNT + delayMillis * PERCENT_VALUE_COUNT + 100 - sparePercent;
        }
        int code = VERSION_5_CODE_COUNT - 1;
        while (DELAY_MILLIS_BY_VERSION_5_CODE[code] > delayMillis) {
            code--;
        }
        return code;
    }
}
