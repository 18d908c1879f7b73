package wold.item;

import java.nio.charset.StandardCharsets;
import java.util.UUID;
import java.util.regex.Pattern;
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
        ConflictMode conflictMode,
        TableHistory history) {
    private static final Pattern STAGING_NAME = Pattern.compile(".+\\.restoring-[0-9a-f]{16}");

    public TableDefinition(
            int id,
            String name,
            KeyAttribute partitionKey,
            @Nullable KeyAttribute sortKey,
            long creationMillis,
            boolean deletionProtected,
            @Nullable String timeToLiveAttribute,
            boolean deleting,
            ConflictMode conflictMode) {
        this(
                id,
                name,
                partitionKey,
                sortKey,
                creationMillis,
                deletionProtected,
                timeToLiveAttribute,
                deleting,
                conflictMode,
                TableHistory.EMPTY);
    }

    /** Returns whether {@code name} has the form that is reserved for a table that a restore is loading. */
    public static boolean isStagingName(String name) {
        return STAGING_NAME.matcher(name).matches();
    }

    public TableDefinition withPublishedName(String newName) {
        return new TableDefinition(
                id,
                newName,
                partitionKey,
                sortKey,
                creationMillis,
                deletionProtected,
                timeToLiveAttribute,
                deleting,
                conflictMode,
                new TableHistory(0, 0, 0, true, RestorePoint.NONE, 0));
    }

    public TableDefinition withHistory(TableHistory newHistory) {
        return new TableDefinition(
                id,
                name,
                partitionKey,
                sortKey,
                creationMillis,
                deletionProtected,
                timeToLiveAttribute,
                deleting,
                conflictMode,
                newHistory);
    }

    /** Returns the TableId of the API, which also differs between the tables of two clusters. */
    public UUID computeUuid() {
        return UUID.nameUUIDFromBytes((id + "/" + creationMillis).getBytes(StandardCharsets.UTF_8));
    }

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
                conflictMode,
                history);
    }

    /** Replaces the settings that a table's owner can change. */
    public TableDefinition withSettings(
            boolean isProtected, @Nullable String newTimeToLiveAttribute, ConflictMode mode) {
        return new TableDefinition(
                id,
                name,
                partitionKey,
                sortKey,
                creationMillis,
                isProtected,
                newTimeToLiveAttribute,
                deleting,
                mode,
                history);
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
