package wold.transaction.protocol;

import org.jspecify.annotations.Nullable;

/** The part of a shard's catalog on which the evaluation of an operation depends. */
public interface ShardCatalog {
    /** Returns the open stream of the table of the item with {@code key}. */
    Command.@Nullable SetStream findOpenStream(byte[] key);

    /** Returns false if the global index {@code indexId} is dropped, and not only hidden. */
    boolean hasEntries(int indexId);
}
