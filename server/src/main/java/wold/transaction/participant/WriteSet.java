package wold.transaction.participant;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteWriter;
import wold.transaction.protocol.ItemChange;
import wold.transaction.protocol.Operation;
import wold.transaction.protocol.PayloadSizes;
import wold.transaction.protocol.Reason;

/** The result of evaluating the operations of one vote or plain write. */
final class WriteSet {
    enum Status {
        /** Every operation has a change. */
        ACCEPTED,
        /** An operation has a reason, or the items exceed a transaction's size limit. */
        REJECTED,
        /** The item of the first operation without an effect must be loaded. */
        ITEM_MISSING,
        /** The old items exceed one load together, so the evaluation has stopped early. */
        LOAD_EXCEEDED
    }

    /** Exactly one of {@code change} and a reason other than NONE. {@code ownerKeys} are those of the write of a unique entry. */
    record Effect(
            @Nullable ItemChange change,
            Reason reason,
            byte @Nullable [] oldItem,
            int keyHash,
            List<byte[]> ownerKeys) {
        Effect(@Nullable ItemChange change, Reason reason, byte @Nullable [] oldItem, int keyHash) {
            this(change, reason, oldItem, keyHash, List.of());
        }

        Effect withRejection(Reason newReason) {
            return new Effect(null, newReason, oldItem, keyHash);
        }

        int getNewItemBytes() {
            return change == null ? 0 : PayloadSizes.getItemBytes(change.value());
        }
    }

    /** One for each evaluated operation, in order. In an accepted set, the rows that are derived from them follow. */
    final List<Effect> effects;

    Status status = Status.ACCEPTED;
    /** What counts against the transaction's size limit. */
    int itemBytes;
    /** The old items of blind writes, which are read only for a snapshot. */
    int imageBytes;

    /** The number of changes with a stream record. */
    int recordCount;

    /** The operations on global entries that a plain write needs, and their {@link Operation#entryDigest}. */
    List<Operation> globalEntries = List.of();

    long entryDigest;

    /** The changes of local index entries, which join {@link #effects} after the last operation. */
    @Nullable
    List<Effect> localEntries;

    WriteSet(int operationCount) {
        effects = new ArrayList<>(operationCount);
    }

    /** Returns a set that rejects each of {@code operationCount} operations for {@code reason}. */
    static WriteSet createRejection(int operationCount, Reason reason) {
        var writeSet = new WriteSet(operationCount);
        writeSet.status = Status.REJECTED;
        writeSet.effects.addAll(Collections.nCopies(operationCount, new Effect(null, reason, null, 0)));
        return writeSet;
    }

    /** Call it after the last operation. */
    void appendLocalEntries() {
        if (localEntries != null && status == Status.ACCEPTED) {
            effects.addAll(localEntries);
        }
    }

    boolean hasConflict() {
        return effects.stream().anyMatch(effect -> effect.reason.code() == Reason.Code.CONFLICT);
    }

    ItemChange getChange(int index) {
        return Objects.requireNonNull(effects.get(index).change);
    }

    List<ItemChange> listChanges() {
        return IntStream.range(0, effects.size()).mapToObj(this::getChange).toList();
    }

    ByteWriter writeChanges(ByteWriter writer) {
        for (int index = 0; index < effects.size(); index++) {
            getChange(index).writeTo(writer);
        }
        return writer;
    }
}
