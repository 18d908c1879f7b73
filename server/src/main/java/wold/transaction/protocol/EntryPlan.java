package wold.transaction.protocol;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;

/**
 * Relates the operations of an attempt that change global index entries to the client's actions, which precede them.
 *
 * @param actionIndexes for each entry operation, the action that gets its reason
 * @param plainResult null for a transaction, and otherwise the result of the plain write if the attempt commits
 */
public record EntryPlan(List<Integer> actionIndexes, Result.@Nullable Written plainResult) {
    public static final EntryPlan NO_ENTRIES = new EntryPlan(List.of(), null);

    /**
     * Returns the reasons of the actions, given those of all operations. The result has {@link Reason#STALE_ENTRIES} if no
     * reason holds independently of the prediction, so that the attempt must be abandoned.
     */
    public List<Reason> foldReasons(List<Reason> reasons) {
        int actionCount = reasons.size() - actionIndexes.size();
        List<Reason> folded = new ArrayList<>(reasons.subList(0, actionCount));
        boolean isMispredicted = folded.contains(Reason.STALE_ENTRIES);
        for (int index = 0; !isMispredicted && index < actionIndexes.size(); index++) {
            Reason reason = reasons.get(actionCount + index);
            if (folded.get(actionIndexes.get(index)).code() == Reason.Code.NONE && !isStale(reason)) {
                folded.set(actionIndexes.get(index), reason);
            }
        }
        folded.replaceAll(reason -> isStale(reason) ? Reason.NONE : reason);
        if (Collections.frequency(folded, Reason.NONE) == actionCount) {
            Collections.fill(folded, Reason.STALE_ENTRIES);
        }
        return folded;
    }

    private static boolean isStale(Reason reason) {
        return reason.code() == Reason.Code.STALE_ENTRIES;
    }

    void writeTo(ByteWriter writer) {
        FieldCodec.writeIntegers(writer, actionIndexes);
        writer.writeBoolean(plainResult != null);
        if (plainResult != null) {
            ResultCodec.writeResult(writer, plainResult);
        }
    }

    static EntryPlan readFrom(ByteReader reader) {
        return new EntryPlan(
                FieldCodec.readIntegers(reader),
                reader.readBoolean() ? (Result.Written) ResultCodec.readResult(reader) : null);
    }
}
