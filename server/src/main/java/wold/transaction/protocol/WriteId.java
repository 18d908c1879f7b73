package wold.transaction.protocol;

import java.util.List;
import wold.item.Digest;

/**
 * Identifies the requests of one plain write. Two calls can share {@code digest}, because SDKs draw invocation ids from
 * as few as 48 bits.
 *
 * @param digest differs between the items of one call, and from every token
 * @param firstAttemptHash the hash of the request's signature if the client declares a first attempt, otherwise 0
 */
public record WriteId(Digest digest, int firstAttemptHash) {
    /** Returns the ledger keys that the write may have. It takes the first one that no other call has. */
    public List<Digest> listLedgerKeys(Digest payload) {
        var payloadKey = new Digest(digest.high() ^ payload.high(), digest.low() ^ payload.low());
        return firstAttemptHash == 0
                ? List.of(digest, payloadKey)
                : List.of(digest, payloadKey, addAttemptHash(payloadKey));
    }

    /** Returns {@code payload} as the write's ledger entry stores it. */
    public Digest addAttemptHash(Digest payload) {
        return new Digest(payload.high(), payload.low() ^ firstAttemptHash);
    }

    /** Returns whether an entry has this write's {@code payload}, and is not from another first attempt. */
    public boolean matchesEntry(Digest payload, Digest storedPayload) {
        long storedHash = storedPayload.low() ^ payload.low();
        return storedPayload.high() == payload.high()
                && storedHash == (int) storedHash
                && (storedHash == 0 || firstAttemptHash == 0 || storedHash == firstAttemptHash);
    }
}
