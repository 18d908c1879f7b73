package wold.transaction.replica;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wold.transaction.protocol.ItemChange;
import wold.transaction.protocol.Position;

/** Observes the commits that one replica applies, in log order. A restarted replica repeats those after its checkpoint. */
public interface CommitListener {
    /**
     * One shard's part of a transaction, or a plain write.
     *
     * @param term with {@code index}, the position of the entry that installs the changes
     * @param attempt null for a plain write
     */
    record Commit(
            long term,
            long index,
            @Nullable Position attempt,
            long timestamp,
            long wallMillis,
            List<ItemChange> changes) {}

    void onCommit(Commit commit);

    /** Follows each batch of entries. Every later commit has a higher timestamp, unless both have none. */
    void onResolved(long resolvedTimestamp);
}
