package wold.transaction.participant;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import wold.item.Digest;
import wold.ledger.LedgerEntry;
import wold.transaction.protocol.ResendContext;
import wold.transaction.protocol.WriteId;

/**
 * Finds the ledger key of a plain write to a restored table. Each evaluation that follows a reverted one has the next key
 * of a chain, because another restore can make an earlier one valid again. A rejection ends the chain.
 */
record EvaluationKeys(
        WriteId id, Digest payload, ResendContext context, Function<Digest, @Nullable LedgerEntry> findEntry) {
    /** Returns the key that replaces {@code key} if its evaluation follows a reverted one, and is rejected. */
    static Digest getRejectionKey(Digest key) {
        return new Digest(key.high(), ~key.low());
    }

    /** Returns the key of the last evaluation that is not reverted, or else of the rejection, or else the chain's next key. */
    Digest findCurrentKey(Digest firstKey) {
        Digest key = firstKey;
        if (!hasEntry(key) && (hasEntry(getNextKey(key)) || hasEntry(getRejectionKey(getNextKey(key))))) {
            // The first entry has expired.
            key = getNextKey(key);
        }
        Digest validKey = null;
        for (LedgerEntry entry;
                (entry = findEntry.apply(key)) != null && id.matchesEntry(payload, entry.payload());
                key = getNextKey(key)) {
            if (!isReverted(entry)) {
                validKey = key;
            }
        }
        LedgerEntry rejection = findEntry.apply(getRejectionKey(key));
        if (rejection != null
                && (validKey == null || (id.matchesEntry(payload, rejection.payload()) && !isReverted(rejection)))) {
            return getRejectionKey(key);
        }
        return validKey != null ? validKey : key;
    }

    private Digest getNextKey(Digest key) {
        return new Digest(key.high() + payload.low(), key.low() + payload.high());
    }

    private boolean hasEntry(Digest key) {
        return findEntry.apply(key) != null;
    }

    private boolean isReverted(LedgerEntry entry) {
        return context.countRevertedWrites(entry.origin()) > 0;
    }
}
