package wold.transaction.packing;

import static wold.time.TimestampClock.NO_TIMESTAMP;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.item.DeltaWriter;
import wold.transaction.protocol.Command;
import wold.transaction.protocol.CommandCodec;
import wold.transaction.protocol.Position;

/**
 * Shortens the commonest entries of one leader's term, from cluster version 6 on; {@link EntryUnpacker} restores them. The
 * changes of a vote refer to those of earlier votes that are still pending. Every replica retains those anyway, so there is no
 * dictionary to store or to expire. It must see every {@link Command.Resolve} that follows a vote.
 */
public final class EntryPacker {
    /** A packed change starts with one of these, or with the distance to its reference's vote plus one, and its offset there. */
    static final int NO_REFERENCE = 0;

    /** The reference is the change after the previous reference. */
    static final int NEXT_REFERENCE = 1;

    private static final int MAX_REFERENCE_COUNT = 8;
    private static final int MAX_REFERENCE_BYTES = 4096;

    /** A follower's flow control counts the bytes of entries, so they must bound the rows that it applies. */
    private static final int MAX_EXPANSION = 16;

    /** A copy of the change at {@code offset} in the changes of a pending vote. Only an unpacked vote has references. */
    private record Reference(long voteIndex, int offset, EncodedChange change) {}

    private final List<Reference> references = new ArrayList<>();

    /** Writes {@code command}, which the log appends at {@code index}. Only {@link #packYesVote} packs a vote. */
    public void writeCommand(long index, Command command, boolean allowsPacking, ByteWriter entry) {
        if (command instanceof Command.Resolve resolve) {
            removeReferences(resolve.voteIndex());
        }
        switch (command) {
            case Command.Resolve resolve
            when allowsPacking && isPlainCommit(resolve) ->
                entry.writeByte(CommandCodec.Type.PACKED_RESOLVE.ordinal())
                        .writeVarint(index - resolve.voteIndex())
                        .writeVarint(resolve.timestampDelta());
            case Command.Decision decision
            when allowsPacking && isPlainCommit(decision) ->
                entry.writeByte(CommandCodec.Type.PACKED_DECISION.ordinal())
                        .writeVarint(index - decision.beginIndex())
                        .writeVarint(decision.clockMillis())
                        .writeVarint(decision.timestamp())
                        .writeRaw(decision.voteIds(), 0, decision.voteIds().length);
            default -> CommandCodec.writeCommand(entry, command);
        }
    }

    /** Replaces the yes vote in {@code entry}, which the log appends at {@code index}, if it has a shorter form. */
    public void packYesVote(long index, ByteWriter entry) {
        int plainLength = entry.getLength();
        var body = new ByteReader(entry.getArray()).wrap(entry.getArray(), 1, plainLength - 1);
        if (appendPackedVote(index, body, entry)
                && (long) (entry.getLength() - plainLength) * MAX_EXPANSION >= plainLength) {
            entry.resizeRange(0, plainLength, 0);
        } else {
            entry.truncate(plainLength);
        }
    }

    private void removeReferences(long voteIndex) {
        for (int slot = references.size() - 1; slot >= 0; slot--) {
            if (references.get(slot).voteIndex() == voteIndex) {
                references.remove(slot);
            }
        }
    }

    private static boolean isPlainCommit(Command.Resolve resolve) {
        return resolve.resolution() == Command.Resolution.INSTALLED && !resolve.drop() && resolve.recordCount() == 0;
    }

    private static boolean isPlainCommit(Command.Decision decision) {
        return decision.outcome().length == 0 && decision.epoch() == 0 && decision.recordCount() == 0;
    }

    private boolean appendPackedVote(long index, ByteReader body, ByteWriter target) {
        Position attempt = CommandCodec.readVoteAttempt(body);
        long timestamp = CommandCodec.readLeadingTimestamp(body);
        int countsOffset = body.getPosition();
        CommandCodec.skipVoteCounts(body, timestamp);
        int changesOffset = body.getPosition();
        int changesLength = body.getRemaining();
        if (timestamp == NO_TIMESTAMP) {
            return false;
        }
        byte[] source = body.getArray();
        target.writeByte(CommandCodec.Type.PACKED_VOTE.ordinal())
                .writeVarint(attempt.shard())
                .writeVarint(attempt.term())
                .writeVarint(attempt.index())
                .writeVarint(timestamp)
                .writeRaw(source, countsOffset, changesOffset - countsOffset);
        var delta = new DeltaWriter(target);
        Reference previous = null;
        while (body.hasRemaining()) {
            EncodedChange change = EncodedChange.readFrom(body);
            Reference reference = findReference(change);
            if (reference != null) {
                packChange(index, change, reference, previous, delta, target);
                previous = reference;
            } else if (references.size() < MAX_REFERENCE_COUNT && canBeReference(change)) {
                addReferences(index, body.wrap(source, changesOffset, changesLength));
                return false;
            } else {
                target.writeByte(NO_REFERENCE).writeRaw(source, change.offset(), change.getLength());
            }
        }
        return previous != null;
    }

    private static void packChange(
            long index,
            EncodedChange change,
            Reference reference,
            @Nullable Reference previous,
            DeltaWriter delta,
            ByteWriter target) {
        if (previous != null
                && previous.voteIndex() == reference.voteIndex()
                && previous.offset() + previous.change().getLength() == reference.offset()) {
            target.writeByte(NEXT_REFERENCE);
        } else {
            target.writeVarint(index - reference.voteIndex() + 1).writeVarint(reference.offset());
        }
        EncodedChange base = reference.change();
        delta.writeKey(
                base.array(),
                base.keyOffset(),
                base.keyLength(),
                change.array(),
                change.keyOffset(),
                change.keyLength());
        if (change.hasValue()) {
            delta.writeMap(base.array(), base.valueOffset(), change.array(), change.valueOffset());
        }
        target.writeRaw(change.array(), change.captureOffset(), change.endOffset() - change.captureOffset());
    }

    /** Replaces the references of the same shape too, since this vote stays pending for longer. */
    private void addReferences(long index, ByteReader changes) {
        for (int changesOffset = changes.getPosition(); changes.hasRemaining(); ) {
            EncodedChange change = EncodedChange.readFrom(changes);
            Reference replaced = findReference(change);
            if (!canBeReference(change) || (replaced != null && replaced.voteIndex() == index)) {
                continue;
            }
            references.remove(replaced);
            if (references.size() < MAX_REFERENCE_COUNT) {
                var copy = new ByteReader(Arrays.copyOfRange(change.array(), change.offset(), change.endOffset()));
                references.add(new Reference(index, change.offset() - changesOffset, EncodedChange.readFrom(copy)));
            }
        }
    }

    private static boolean canBeReference(EncodedChange change) {
        return change.getLength() <= MAX_REFERENCE_BYTES && change.isOfItem();
    }

    private @Nullable Reference findReference(EncodedChange change) {
        if (!change.isOfItem()) {
            return null;
        }
        for (int slot = 0; slot < references.size(); slot++) {
            EncodedChange base = references.get(slot).change();
            if (DeltaWriter.hasSameKeySpace(base.array(), base.keyOffset(), change.array(), change.keyOffset())
                    && base.flags() == change.flags()
                    && base.hasValue() == change.hasValue()
                    && (!base.hasValue()
                            || DeltaWriter.hasSameNames(
                                    base.array(), base.valueOffset(), change.array(), change.valueOffset()))) {
                return references.get(slot);
            }
        }
        return null;
    }
}
