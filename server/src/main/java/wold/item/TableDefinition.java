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

    public TableDefinition withState(int newId, boolean isDeleting) {
        return new TableDefinition(
                newId,
                name,
                partitionKey,
                sortKey,
                creationMillis,
                deletionProtected,
                timeToLiveAttribute,
                isDeleting,
                conflictMode);
    }

    /** Replaces the settings that a table's owner can change. */
    public TableDefinition withSettings(
            boolean isProtected, @Nullable String newTimeToLiveAttribute, ConflictMode mode) {
        return new TableDefinition(
                id, name, partitionKey, sortKey, creationMillis, isProtected, newTimeToLiveAttribute, deleting, mode);
    }

    public TableDefinition withConflictMode(ConflictMode mode) {
        return withSettings(deletionProtected, timeToLiveAttribute, mode);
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
