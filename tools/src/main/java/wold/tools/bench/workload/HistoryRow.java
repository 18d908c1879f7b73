package wold.tools.bench.workload;

import java.time.Instant;
import java.util.SplittableRandom;

/**
 * An event row from before the opening state. It is a function of its member and its index, so a load can be repeated,
 * and a reader can verify the row. Its creation time distinguishes it from the rows that transactions write.
 */
public record HistoryRow(long eventIdHigh, long eventIdLow, int amount, int merchant, long createdAtMillis) {
    private static final long START_MILLIS =
            Instant.parse("2019-01-01T00:00:00Z").toEpochMilli();
    private static final long END_MILLIS = Instant.parse("2020-01-01T00:00:00Z").toEpochMilli();

    /** One history row in 256 was created at or after this time. */
    public static final long SAMPLE_START_MILLIS = END_MILLIS - (END_MILLIS - START_MILLIS) / 256;

    public static HistoryRow createRow(Dataset dataset, int member, int rowIndex) {
        var random = new SplittableRandom((long) member << Integer.SIZE | rowIndex);
        return new HistoryRow(
                TransactionFactory.drawEventIdHigh(random),
                TransactionFactory.drawEventIdLow(random) | rowIndex,
                random.nextInt(-TransactionFactory.MAX_AMOUNT, TransactionFactory.MAX_AMOUNT + 1),
                random.nextInt(dataset.merchantCount()),
                random.nextLong(START_MILLIS, END_MILLIS));
    }

    public static int getRowIndex(long eventIdLow) {
        return (int) eventIdLow;
    }

    public static boolean isHistoryTime(long createdAtMillis) {
        return createdAtMillis >= START_MILLIS && createdAtMillis < END_MILLIS;
    }

    /** Returns this row with only the bits of its id that every key type preserves. */
    public HistoryRow maskEventId() {
        return new HistoryRow(
                eventIdHigh & KeyType.EVENT_ID_MASK,
                eventIdLow & KeyType.EVENT_ID_MASK,
                amount,
                merchant,
                createdAtMillis);
    }
}
