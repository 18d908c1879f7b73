package wold.ledger;

import org.jspecify.annotations.Nullable;
import wold.item.Digest;

/**
 * What the ledger holds for a token.
 *
 * @param outcome null if it is too large for memory, so that {@link TokenLedger#readSpilledOutcome} must read it
 * @param expiryMillis on the shard's clock; later its outcome is replayed only to writes that are dated in time
 * @param offset that of the record in its ledger, or -1 if it is not applied yet
 */
public record LedgerEntry(
        Digest payload,
        byte @Nullable [] outcome,
        int outcomeLength,
        RecordOrigin origin,
        long expiryMillis,
        long offset) {
    /** Stands for an answer that needs {@link TokenLedger#loadEntry}. The token may turn out to have no entry. */
    public static final LedgerEntry NOT_LOADED =
            new LedgerEntry(new Digest(0, 0), null, 0, RecordOrigin.UNKNOWN, 0, -1);

    @SuppressWarnings("ReferenceEquality")
    public static boolean needsLoad(@Nullable LedgerEntry entry) {
        return entry == NOT_LOADED;
    }
}
