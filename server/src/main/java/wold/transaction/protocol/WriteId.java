package wold.transaction.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.item.Digest;

/**
 * Identifies the requests of one plain write. Two calls can share {@code digest}, because SDKs draw invocation ids from
 * as few as 48 bits.
 *
 * @param digest differs between the items of one call, and from every token
 * @param firstAttemptNonce nonzero if the client declares a first attempt, otherwise 0. A copy with the same signature has the same one.
 * @param receiptNonce drawn by the gateway for each first attempt that it receives, otherwise 0. Only its own retransmissions repeat it.
 * @param legacy null unless a release before 0.4.0 may have recorded the write
 * @param sharedDigest like {@code digest}, but equal for all access keys. From cluster version 5, a leader records the write under it
 */
public record WriteId(
        Digest digest,
        int firstAttemptNonce,
        int receiptNonce,
        @Nullable Legacy legacy,
        @Nullable Digest sharedDigest) {
    /** Those releases digested the item's key with {@code tableId}, in the id and in the payload, instead of the table's name. */
    public record Legacy(Digest digest, int tableId) {}

    public WriteId(Digest digest, int firstAttemptNonce, int receiptNonce) {
        this(digest, firstAttemptNonce, receiptNonce, null, null);
    }

    public WriteId(Digest digest, int firstAttemptNonce) {
        this(digest, firstAttemptNonce, 0);
    }

    /** Returns the id of the same request under another digest. */
    public WriteId withDigest(Digest otherDigest) {
        return new WriteId(otherDigest, firstAttemptNonce, receiptNonce);
    }

    /** Returns the key whose entry has the nonce of the first attempt that the retry at {@code ledgerKey} overtook. */
    public static Digest getClaimKey(Digest ledgerKey, Digest payload) {
        // A claim outlives its retry's entry, whose key another payload may then take.
        return new Digest(~ledgerKey.high() ^ payload.low(), ~ledgerKey.low() ^ payload.high());
    }

    /** Returns the ledger keys that the write may have. It takes the first one that no other payload has. Only releases before 0.5.0 record under the third. */
    public List<Digest> listLedgerKeys(Digest payload) {
        var payloadKey = new Digest(digest.high() ^ payload.high(), digest.low() ^ payload.low());
        return firstAttemptNonce == 0
                ? List.of(digest, payloadKey)
                : List.of(digest, payloadKey, new Digest(payloadKey.high(), payloadKey.low() ^ firstAttemptNonce));
    }

    /** Returns {@code payload} as the write's ledger entry stores it. */
    public Digest addNonce(Digest payload) {
        return new Digest(
                payload.high(),
                payload.low() ^ ((long) receiptNonce << Integer.SIZE | Integer.toUnsignedLong(firstAttemptNonce)));
    }

    /** Returns whether an entry has this write's {@code payload}, with any nonces. */
    public static boolean matchesEntry(Digest payload, Digest storedPayload) {
        return storedPayload.high() == payload.high();
    }

    /** Returns whether this is a first attempt, and another HTTP request recorded the matching entry or claim. */
    public boolean isCopyOf(Digest payload, Digest storedPayload) {
        return firstAttemptNonce != 0 && !storedPayload.equals(addNonce(payload));
    }

    /** Returns whether this is a first attempt, and a retry recorded the matching entry. */
    public boolean isOvertakenBy(Digest payload, Digest storedPayload) {
        return firstAttemptNonce != 0 && storedPayload.equals(payload);
    }

    void writeTo(ByteWriter writer) {
        FieldCodec.writeDigest(writer, digest);
        writer.writeInt(firstAttemptNonce).writeInt(receiptNonce).writeBoolean(legacy != null);
        if (legacy != null) {
            FieldCodec.writeDigest(writer, legacy.digest());
            writer.writeVarint(legacy.tableId());
        }
    }

    static WriteId readFrom(ByteReader reader) {
        return new WriteId(
                FieldCodec.readDigest(reader),
                reader.readInt(),
                reader.readInt(),
                reader.readBoolean() ? new Legacy(FieldCodec.readDigest(reader), reader.readVarint()) : null,
                null);
    }

    /** Ends the message.  */
    void writeTrailer(ByteWriter writer) {
        if (sharedDigest != null) {
            FieldCodec.writeDigest(writer, sharedDigest);
        }
    }

    WriteId readTrailer(ByteReader reader) {
        return reader.hasRemaining()
                ? new WriteId(digest, firstAttemptNonce, receiptNonce, legacy, FieldCodec.readDigest(reader))
                : this;
    }
}
