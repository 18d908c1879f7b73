package wold.transaction.protocol;

import wold.codec.ByteReader;
import wold.codec.ByteWriter;

/**
 * A part of the copy that the parent of a split sends to its child. The child applies the batches of its newest session in order.
 *
 * @param session the parent's term, and a count of the sessions in that term
 * @param sequence {@link #OPENING_SEQUENCE} starts the session, and deletes the rows of earlier ones
 * @param changes encoded {@link ItemChange}s
 * @param ledger from {@link wold.ledger.LedgerExport}, or empty
 * @param inheritedState empty except in the last batch, which gives the child its range
 */
public record SplitBatch(Position session, long sequence, byte[] changes, byte[] ledger, byte[] inheritedState) {
    public static final long OPENING_SEQUENCE = 0;

    private static final byte[] NO_BYTES = {};

    public SplitBatch(Position session, long sequence, byte[] changes, byte[] ledger) {
        this(session, sequence, changes, ledger, NO_BYTES);
    }

    public static SplitBatch createOpening(Position session, byte[] deletions) {
        return new SplitBatch(session, OPENING_SEQUENCE, deletions, NO_BYTES);
    }

    public SplitBatch withInheritedState(byte[] state) {
        return new SplitBatch(session, sequence, changes, ledger, state);
    }

    public int getByteCount() {
        return changes.length + ledger.length + inheritedState.length;
    }

    public ByteWriter writeTo(ByteWriter writer) {
        FieldCodec.writePosition(writer, session);
        return writer.writeVarint(sequence)
                .writeBytes(changes)
                .writeBytes(ledger)
                .writeBytes(inheritedState);
    }

    public static SplitBatch readFrom(ByteReader reader) {
        return new SplitBatch(
                FieldCodec.readPosition(reader),
                reader.readVarlong(),
                reader.readBytes(),
                reader.readBytes(),
                reader.readBytes());
    }
}
