package wold.ledger;

import org.jspecify.annotations.Nullable;
import wold.item.Digest;

/**
 * What the ledger holds for a token.
 *
 * @param outcome null if it is too large for memory, so that {@link TokenLedger#readSpilledOutcome} must read it
 * @param expiryMillis on the shard's clock; later its outcome is replayed only to writes that are dated in time
 */
public record LedgerEntry(
        Digest payload, byte @Nullable [] outcome, int outcomeLength, RecordOrigin origin, long expiryMillis) {}
