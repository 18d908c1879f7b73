package wold.ledger;

import wold.item.RestorePoint;

/**
 * What a ledger record keeps about the request that wrote it, in one word. From the lowest bit, that has the date of the
 * signature modulo 12 days, the last snapshot epoch that lacks the write, the sequence number of the last restore of its
 * tables, and two flags. The epoch and the sequence number saturate, which can only make a reverted write count as present.
 */
public record RecordOrigin(long word) {
    /** For a record of a release before 0.3.0. */
    public static final RecordOrigin UNKNOWN = new RecordOrigin(0);

    /** The {@code signedSeconds} of a request that a node sends on its own behalf. */
    public static final long UNSIGNED = -1;

    /** Each generation of a shard has this many snapshot epochs, or table ids, from its number times this value. */
    public static final int IDS_PER_GENERATION = 1 << 22;

    /** A field is divided equally among this many generations. */
    private static final int GENERATION_COUNT = 16;

    private static final int DATE_BITS = 20;
    private static final int EPOCH_BITS = 20;
    private static final int MAX_EPOCH = (1 << EPOCH_BITS) - 1;
    private static final int MAX_RESTORE_NUMBER = (1 << 22) - 1;
    private static final long UNSIGNED_FLAG = 1L << 62;
    private static final long KNOWN_FLAG = 1L << 63;

    public static RecordOrigin createOrigin(long signedSeconds, int restoreNumber) {
        return new RecordOrigin(KNOWN_FLAG
                | (signedSeconds == UNSIGNED ? UNSIGNED_FLAG : signedSeconds & ((1 << DATE_BITS) - 1))
                | (long) compressId(restoreNumber, MAX_RESTORE_NUMBER) << (DATE_BITS + EPOCH_BITS));
    }

    /** Returns the epoch through which all snapshots lack the record's write, or 0 if it has no write. */
    public int getEpoch() {
        int field = (int) (word >>> DATE_BITS) & MAX_EPOCH;
        int offsetCount = (MAX_EPOCH + 1) / GENERATION_COUNT;
        return field / offsetCount * IDS_PER_GENERATION + field % offsetCount;
    }

    public RecordOrigin withEpoch(int epoch) {
        return isKnown()
                ? new RecordOrigin(
                        (word & ~((long) MAX_EPOCH << DATE_BITS)) | ((long) compressId(epoch, MAX_EPOCH) << DATE_BITS))
                : this;
    }

    public boolean isKnown() {
        return word != 0;
    }

    public boolean isUnsigned() {
        return (word & UNSIGNED_FLAG) != 0;
    }

    /** Returns whether {@code signedSeconds} may follow the record's own signature by less than {@code windowMillis}. */
    public boolean mayBeWithinWindow(long signedSeconds, long windowMillis) {
        long elapsedSeconds = (signedSeconds - word) << (Long.SIZE - DATE_BITS) >> (Long.SIZE - DATE_BITS);
        return signedSeconds != UNSIGNED && !isUnsigned() && (!isKnown() || elapsedSeconds * 1000 < windowMillis);
    }

    /** Returns whether the write followed the snapshot of {@code restorePoint}, and preceded its restore. */
    public boolean isRevertedBy(RestorePoint restorePoint) {
        int restoreNumber = (int) (word >>> (DATE_BITS + EPOCH_BITS)) & MAX_RESTORE_NUMBER;
        return getEpoch() >= restorePoint.epoch()
                && restoreNumber < compressId(restorePoint.sequenceNumber(), MAX_RESTORE_NUMBER);
    }

    /** Maps ids to the range from 0 to {@code maxValue}, and never reverses their order. */
    private static int compressId(int id, int maxValue) {
        int offsetCount = (maxValue + 1) / GENERATION_COUNT;
        return Math.min(
                maxValue, id / IDS_PER_GENERATION * offsetCount + Math.min(id % IDS_PER_GENERATION, offsetCount - 1));
    }
}
