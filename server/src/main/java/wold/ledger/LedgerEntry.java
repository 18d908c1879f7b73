package wold.ledger;

import org.jspecify.annotations.Nullable;
import wold.item.Digest;

/**
 * What the ledger holds for a token.
 *
 * @param outcome null if it is too large for memory, so that {@link TokenLedger#readSpilledOutcome} must read it
 */
public record LedgerEntry(Digest payload, byte @Nullable [] outcome, int outcomeLength) {}
