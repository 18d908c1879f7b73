package wold.ledger;

import wold.item.RestorePoint;

/**
 * What a ledger record keeps about the request that wrote it, in one word. From the lowest bit, that has the date of the
 * signature modulo 12 days, the last snapshot epoch that lacks the write, the low bits of the cluster's count of
 * table deletions, and two flags. The epoch saturates, which can only make a restored write count as unknown.
 */
public record RecordOrigin(long word) {
    /** For a record of a release before 0.3.0. */
    public static final RecordOrigin UNKNOWN = new RecordOrigin(0);

    /** The {@code signedSeconds} of a request that a node sends on its own behalf. */
    public static final long UNSIGNED = -1;

    /** Each generation of a shard has this many snapshot epochs, or table ids, from its number times this value. */
    public static final int IDS_PER_GENERATION = 1 << 22;

    /** The epoch's field is divided equally among this many generations. */
    private static final int GENERATION_COUNT = 16;

    private static final int DATE_BITS = 20;
    private static final int EPOCH_BITS = 20;
    private static final int MAX_EPOCH = (1 << EPOCH_BITS) - 1;
    private static final int DELETION_COUNT_BITS = 22;
    private static final long UNSIGNED_FLAG = 1L << 62;
    private static final long KNOWN_FLAG = 1L << 63;

    public static RecordOrigin createOrigin(long signedSeconds, int deletionCount) {
        return new RecordOrigin(KNOWN_FLAG
                | (signedSeconds == UNSIGNED ? UNSIGNED_FLAG : signedSeconds & ((1 << DATE_BITS) - 1))
                | (long) (deletionCount & ((1 << DELETION_COUNT_BITS) - 1)) << (DATE_BITS + EPOCH_BITS));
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
                        (word & ~((long) MAX_EPOCH << DATE_BITS)) | ((long) compressEpoch(epoch) << DATE_BITS))
                : this;
    }

    public boolean isKnown() {
        return word != 0;
    }

    public boolean isUnsigned() {
        return (word & UNSIGNED_FLAG) != 0;
    }

    /** Returns the latest date up to {@code maxSeconds} that has the stored bits. */
    long getSignedSeconds(long maxSeconds) {
        return maxSeconds - ((maxSeconds - word) & ((1 << DATE_BITS) - 1));
    }

    /** Returns whether {@code signedSeconds} may follow the record's own signature by less than {@code windowMillis}. */
    public boolean mayBeWithinWindow(long signedSeconds, long windowMillis) {
        long elapsedSeconds = (signedSeconds - word) << (Long.SIZE - DATE_BITS) >> (Long.SIZE - DATE_BITS);
        return signedSeconds != UNSIGNED && !isUnsigned() && (!isKnown() || elapsedSeconds * 1000 < windowMillis);
    }

    /**
     * Returns whether the write may have gone to a table that a restore has replaced, and its backup is not known to have it.
     *
     * @param currentDeletionCount supplies the high bits of the record's count
     */
    public boolean mayBeRevertedBy(RestorePoint restorePoint, int currentDeletionCount) {
        int shift = Integer.SIZE - DELETION_COUNT_BITS;
        int deletionCount = currentDeletionCount
                + (((int) (word >>> (DATE_BITS + EPOCH_BITS)) - currentDeletionCount) << shift >> shift);
        boolean isInBackup = deletionCount >= restorePoint.previousDeletionNumber()
                && compressEpoch(getEpoch()) < compressEpoch(restorePoint.epoch());
        return restorePoint.mayRevertWrites()
                && (!isKnown() || (deletionCount < restorePoint.deletionNumber() && !isInBackup));
    }

    /** Maps epochs to the range from 0 to {@link #MAX_EPOCH}, and never reverses their order. */
    private static int compressEpoch(int epoch) {
        int offsetCount = (MAX_EPOCH + 1) / GENERATION_COUNT;
        return Math.min(
                MAX_EPOCH,
                epoch / IDS_PER_GENERATION * offsetCount + Math.min(epoch % IDS_PER_GENERATION, offsetCount - 1));
    }
}
