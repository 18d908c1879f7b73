package wold.transaction.packing;

import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.item.DeltaReader;
import wold.transaction.protocol.Command;
import wold.transaction.protocol.CommandCodec;
import wold.transaction.protocol.ItemChange;
import wold.transaction.protocol.Position;

/** Reverses {@link EntryPacker}. */
public final class EntryUnpacker {
    private static final byte[] COMMITTED_OUTCOME = new byte[0];

    private EntryUnpacker() {}

    public static Command.Resolve readResolve(long index, ByteReader body) {
        return new Command.Resolve(
                index - body.readVarlong(), Command.Resolution.INSTALLED, false, body.readVarlong(), 0);
    }

    public static Command.Decision readDecision(long index, ByteReader body) {
        long beginIndex = index - body.readVarlong();
        long clockMillis = body.readVarlong();
        long timestamp = body.readVarlong();
        return new Command.Decision(
                beginIndex, clockMillis, COMMITTED_OUTCOME, body.readRaw(body.getRemaining()), 0, timestamp, 0);
    }

    /**
     * Appends the plain form of a packed vote to {@code target}, and points {@code body} at that form's body.
     *
     * @param findChanges returns the changes of an earlier vote. If it returns null, the result lacks the remaining changes;
     *     that needs a state in which a later entry has resolved that vote
     */
    public static ByteReader unpackVote(
            long index, ByteReader body, LongFunction<@Nullable ByteReader> findChanges, ByteWriter target) {
        int bodyOffset = target.getLength() + 1;
        var attempt = new Position(body.readVarint(), body.readVarlong(), body.readVarlong());
        long timestamp = body.readVarlong();
        int countsOffset = body.getPosition();
        CommandCodec.skipVoteCounts(body, timestamp);
        CommandCodec.writeVotePrefix(target, attempt, List.of(), timestamp)
                .writeRaw(body.getArray(), countsOffset, body.getPosition() - countsOffset);
        var delta = new DeltaReader(body, target);
        ByteReader references = null;
        while (body.hasRemaining()) {
            long code = body.readVarlong();
            if (code == EntryPacker.NO_REFERENCE) {
                EncodedChange change = EncodedChange.readFrom(body);
                target.writeRaw(change.array(), change.offset(), change.getLength());
                continue;
            }
            if (code != EntryPacker.NEXT_REFERENCE) {
                references = findChanges.apply(index - code + 1);
            }
            if (references == null) {
                break;
            }
            references.skip(code == EntryPacker.NEXT_REFERENCE ? 0 : body.readVarint());
            unpackChange(EncodedChange.readFrom(references), body, delta, target);
        }
        return body.wrap(target.getArray(), bodyOffset, target.getLength() - bodyOffset);
    }

    private static void unpackChange(EncodedChange reference, ByteReader body, DeltaReader delta, ByteWriter target) {
        int shift = target.getLength() - reference.offset();
        target.writeRaw(reference.array(), reference.offset(), reference.captureOffset() - reference.offset());
        delta.patchKey(reference.keyOffset() + shift, reference.keyLength());
        if (reference.hasValue()) {
            int oldLength = reference.captureOffset() - reference.valueOffset();
            int valueOffset = target.getLength() - oldLength;
            target.replaceVarint(valueOffset, oldLength + 1, delta.patchMap(valueOffset) - valueOffset + 1);
        }
        int captureOffset = body.getPosition();
        ItemChange.skipCapture(body, reference.flags());
        target.writeRaw(body.getArray(), captureOffset, body.getPosition() - captureOffset);
    }
}
