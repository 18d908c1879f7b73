package wold.item;

import io.soabase.recordbuilder.core.RecordBuilder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table as the metadata group stores it.
 *
 * @param id never reused, so a table created under an earlier table's name starts empty
 */
@RecordBuilder
public record TableDefinition(
        int id,
        String name,
        KeyAttribute partitionKey,
        @Nullable KeyAttribute sortKey,
        List<IndexDefinition> indexes,
        long creationMillis,
        boolean deletionProtected,
        @Nullable String timeToLiveAttribute,
        State state,
        ConflictMode conflictMode,
        TableHistory history,
        TableOptions options) {
    public static final String RESTORE_STATE_SUFFIX = ".restoring";

    /** Distinguishes the state table of a restore from an application's table with the same suffix. */
    public static final KeyAttribute RESTORE_STATE_KEY = new KeyAttribute("wold_restore_key", KeyType.S);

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
                List.of(),
                creationMillis,
                deletionProtected,
                timeToLiveAttribute,
                deleting ? State.DELETING : State.ACTIVE,
                conflictMode,
                TableHistory.EMPTY,
                TableOptions.DEFAULT);
    }

    /** Returns whether {@code name} has the form that is reserved for a table that a restore is loading. */
    public static boolean isStagingName(String name) {
        return STAGING_NAME.matcher(name).matches();
    }

    /** Returns whether a table with this name and these keys has the progress of a restore. */
    public static boolean isRestoreState(String name, List<KeyAttribute> keys) {
        return name.endsWith(RESTORE_STATE_SUFFIX) && keys.equals(List.of(RESTORE_STATE_KEY));
    }

    public TableDefinition withPublishedName(String newName) {
        return TableDefinitionBuilder.builder(this)
                .name(newName)
                .history(new TableHistory(0, 0, 0, true, RestorePoint.NONE, 0, 0))
                .build();
    }

    public TableDefinition withHistory(TableHistory newHistory) {
        return TableDefinitionBuilder.builder(this).history(newHistory).build();
    }

    public TableDefinition withOptions(TableOptions newOptions) {
        return TableDefinitionBuilder.builder(this).options(newOptions).build();
    }

    public TableDefinition withIndexes(List<IndexDefinition> newIndexes) {
        return TableDefinitionBuilder.builder(this).indexes(newIndexes).build();
    }

    public TableDefinition withoutDuplicateKeys() {
        return withIndexes(indexes.stream()
                .map(index -> index.status().duplicateKey() == null
                        ? index
                        : index.withStatus(index.id(), index.status().withoutDuplicateKey()))
                .toList());
    }

    /** Returns the partition key, and the sort key if there is one. */
    public List<KeyAttribute> listKeys() {
        return sortKey == null ? List.of(partitionKey) : List.of(partitionKey, sortKey);
    }

    /** Returns the {@link KeyLayout#getKeySpaceId(int, int)} of the items, and of each index. */
    public List<Integer> listKeySpaceIds() {
        return Stream.concat(Stream.of(id), indexes.stream().map(index -> index.getKeySpaceId(id)))
                .toList();
    }

    /** Returns the ids of the table and of its global indexes, each of which a shard hides or drops separately. */
    public List<Integer> listStorageIds() {
        return Stream.concat(Stream.of(id), listGlobalIndexes().stream().map(IndexDefinition::id))
                .toList();
    }

    public List<IndexDefinition> listGlobalIndexes() {
        return indexes.stream().filter(IndexDefinition::isGlobal).toList();
    }

    public @Nullable IndexDefinition findIndex(String indexName) {
        return indexes.stream()
                .filter(index -> index.name().equals(indexName))
                .findFirst()
                .orElse(null);
    }

    public boolean isActive() {
        return state == State.ACTIVE;
    }

    /** Returns the TableId of the API. It also differs between the tables of two clusters, and changes at an undeletion. */
    public UUID computeUuid() {
        return computeUuid(history.undeletionCount());
    }

    private UUID computeUuid(int undeletionCount) {
        String text = id + "/" + creationMillis + (undeletionCount == 0 ? "" : "/" + undeletionCount);
        return UUID.nameUUIDFromBytes(text.getBytes(StandardCharsets.UTF_8));
    }

    public boolean isUndeletionOf(UUID deletedTableId) {
        return history.undeletionCount() > 0
                && computeUuid(history.undeletionCount() - 1).equals(deletedTableId);
    }

    public TableDefinition withState(int newId, State newState) {
        return TableDefinitionBuilder.builder(this).id(newId).state(newState).build();
    }

    /** Replaces the settings that a table's owner can change. */
    public TableDefinition withSettings(
            boolean isProtected, @Nullable String newTimeToLiveAttribute, ConflictMode mode) {
        return TableDefinitionBuilder.builder(this)
                .deletionProtected(isProtected)
                .timeToLiveAttribute(newTimeToLiveAttribute)
                .conflictMode(mode)
                .build();
    }

    public TableDefinition withConflictMode(ConflictMode mode) {
        return withSettings(deletionProtected, timeToLiveAttribute, mode);
    }

    /** Only an active table accepts requests. Each other state lasts until every shard has confirmed it. */
    public enum State {
        ACTIVE,
        /** The shards reject the table, and keep its rows. */
        DELETING,
        /** The shards reject the table, and discard its rows. */
        PURGING,
        /** The shards accept the table again. */
        UNDELETING,
        /** The shards open the stream of a new table. */
        CREATING,
        /** A restored table has the name, and the shards reject the table that it replaces. */
        REPLACING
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
