package wold.item;

import org.jspecify.annotations.Nullable;

/**
 * A table as the metadata group stores it.
 *
 * @param id never reused, so a table created under an earlier table's name starts empty
 * @param deleting whether deletion has started; such a table accepts no request
 */
public record TableDefinition(
        int id,
        String name,
        KeyAttribute partitionKey,
        @Nullable KeyAttribute sortKey,
        long creationMillis,
        boolean deletionProtected,
        @Nullable String timeToLiveAttribute,
        boolean deleting,
        ConflictMode conflictMode) {

    public TableDefinition withConflictMode(ConflictMode mode) {
        return new TableDefinition(
                id,
                name,
                partitionKey,
                sortKey,
                creationMillis,
                deletionProtected,
                timeToLiveAttribute,
                deleting,
                mode);
    }

    /** The name and type of a key attribute. */
    public record KeyAttribute(String name, KeyType type) {}

    /** String, number or binary. */
    public enum KeyType {
        S,
        N,
        B
    }
}
