package wold.tools.backup;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import wold.tools.archive.ArchiveCut;
import wold.tools.cluster.CommandException;

/**
 * The progress of one table's restore. It is kept in the table {@code TARGET.restoring}, which exists from before the
 * staging table's creation until that has been published as the target, so any machine can resume.
 */
final class RestoreState {
    /** Its value is the export's fingerprint, and for {@code --to-time latest} the selection id and the id of the cut, after spaces. */
    private static final String SOURCE_KEY = "source";

    /** Its value is the export's schema checksum. Release 0.4.0 did not write it. */
    private static final String SCHEMA_KEY = "schema";

    private static final String STAGING_KEY_PREFIX = "staging/";
    private static final String PUBLICATION_KEY_PREFIX = "publication/";

    /** Release 0.4.0 wrote it instead of the state table's id. */
    private static final String LEGACY_PUBLICATION_VALUE = "requested";

    private final ClusterClient cluster;
    private final TableExport export;
    private final String targetName;
    private final UUID selectionId;
    private final StateTable stateTable;
    private TableSchema definition;
    private @Nullable TableSchema staging;
    private @Nullable String replacedTableId;

    RestoreState(ClusterClient cluster, TableExport export, String targetName, UUID selectionId) {
        this.selectionId = selectionId;
        this.cluster = cluster;
        this.export = export;
        this.targetName = targetName;
        definition = export.schema();
        stateTable = new StateTable(cluster, RestoreTables.getStateName(targetName));
    }

    /** Returns the cut of the restore whose state table is {@code stateName}, if that has selected it as the latest, for the same tables. */
    static Optional<String> fetchLatestCutId(ClusterClient cluster, String stateName, UUID selectionId) {
        return new StateTable(cluster, stateName)
                .findStateValue(SOURCE_KEY)
                .filter(source -> source.contains(" " + selectionId + " "))
                .map(source -> source.split(" ", 3)[2]);
    }

    /** Returns whether a restore of the target was incomplete at the start of this run, and has ended since. */
    boolean wasDeletedSince(InitialTables initialTables) {
        return initialTables.containsName(stateTable.name())
                && TableSchema.fetchSchema(cluster, stateTable.name()).isEmpty();
    }

    /** Throws unless the state table is absent or belongs to a restore of this export. Changes nothing. */
    void requireSameSource() {
        if (TableSchema.fetchSchema(cluster, stateTable.name())
                .filter(table -> !RestoreTables.isInternal(table))
                .isPresent()) {
            throw createExistsError(stateTable.name());
        }
        stateTable.getValue(SOURCE_KEY).ifPresent(this::requireFingerprint);
        stateTable.getValue(SCHEMA_KEY).ifPresent(this::requireSchemaChecksum);
    }

    /** Waits while the cluster completes a replacement, whose reply may have been lost. */
    Optional<TableSchema> fetchTarget() {
        long startNanos = System.nanoTime();
        while (cluster.callUnlessError("DescribeTable", Map.of("TableName", targetName), "ResourceNotFoundException")
                .filter(response -> response.at("/Table/TableStatus").asString().equals("CREATING"))
                .isPresent()) {
            if (System.nanoTime() - startNanos > ClusterClient.RETRY_TIMEOUT.toNanos()) {
                throw new CommandException("table " + targetName
                        + " is still being created or replaced; repeat the command once it is active");
            }
            Throttle.sleepFor(Duration.ofMillis(200));
        }
        return TableSchema.fetchSchema(cluster, targetName);
    }

    void setReplacedTable(TableSchema live) {
        replacedTableId = live.tableId();
        definition = export.schema().withDefaultsOf(live);
    }

    /** Returns the schema of the export, completed by that of the replaced table. */
    TableSchema getDefinition() {
        return definition;
    }

    /** Throws if the publication would lose a setting or an index that the export takes from the replaced table. */
    void requireInheritedDefinition() {
        if (definition.equals(export.schema())) {
            return;
        }
        if (fetchTarget()
                .filter(live -> Objects.equals(live.tableId(), replacedTableId))
                .filter(live -> !export.schema().withDefaultsOf(live).equals(definition))
                .isPresent()) {
            throw new CommandException(
                    "the definition of table %s has changed during the restore, which has not replaced it; repeat the command"
                            .formatted(targetName));
        }
        List<String> failedNames = fetchStagingTable(formatReference(getStagingTable())).stream()
                .flatMap(table -> definition.getIndexDefinitions().keySet().stream()
                        .filter(name -> !table.getIndexDefinitions().containsKey(name)))
                .toList();
        if (!failedNames.isEmpty()) {
            throw new CommandException(
                    "the items of the input violate the unique index %s of table %s, which is unchanged; delete that index and repeat the command, or give up by deleting the tables whose names start with %s"
                            .formatted(String.join(", ", failedNames), targetName, stateTable.name()));
        }
    }

    @Nullable
    String getReplacedTableId() {
        return replacedTableId;
    }

    /** Returns whether the target's name denotes a table that this restore must not replace. */
    boolean hasOtherTarget() {
        return fetchTarget()
                .filter(table -> !Objects.equals(table.tableId(), replacedTableId))
                .isPresent();
    }

    void createTables(boolean omitsEncryptionSetting) {
        stateTable.createTable();
        ArchiveCut cut = export.cut();
        requireFingerprint(stateTable.insertValue(
                SOURCE_KEY,
                export.computeFingerprint()
                        + (cut != null && cut.isLatest() ? " " + selectionId + " " + cut.formatId() : "")));
        Optional<String> schemaChecksum = export.computeSchemaChecksum();
        schemaChecksum.ifPresent(checksum -> requireSchemaChecksum(stateTable.insertValue(SCHEMA_KEY, checksum)));
        // A staging table of release 0.4.0 can have the schema of another backup, so this prefix excludes it.
        String keyPrefix = STAGING_KEY_PREFIX
                + schemaChecksum.map(checksum -> checksum + "/").orElse("");
        // An operator can delete the staging table between runs, and the next generation then starts from the
        // beginning.
        String newName = "";
        int generation = 0;
        for (; staging == null; generation++) {
            String key = keyPrefix + generation;
            String name = RestoreTables.createStagingName(targetName);
            newName = name;
            String reference =
                    stateTable.getValue(key).orElseGet(() -> createStagingTable(key, name, omitsEncryptionSetting));
            staging = fetchStagingTable(reference).orElse(null);
        }
        // Another run may have completed the restore since this one started.
        if (hasOtherTarget()) {
            deleteNewTables(newName, generation == 1);
            throw createConcurrentRunError();
        }
    }

    /** A staging table is created with its options, so one with those of an earlier state of the replaced table is not resumed. */
    private String formatInheritedOptions() {
        Map<String, JsonNode> options = definition.options();
        return options == null || export.schema().options() != null
                ? ""
                : " " + DataFile.computeMd5(JsonFiles.encodeLines(List.of(new TreeMap<>(options))));
    }

    /**
     * Deletes the staging table {@code newName} if this run has created it. The state can record the work of other runs, unless that is
     * its first staging table, and unpublished.
     */
    private void deleteNewTables(String newName, boolean isFirstGeneration) {
        InitialTables tables = InitialTables.fetchTables(cluster);
        if (isFirstGeneration && getStagingTable().name().equals(newName) && tables.containsName(newName)) {
            RestoreCompletion.deleteStates(cluster, tables, List.of(targetName));
        } else {
            var _ = cluster.callUnlessError("DeleteTable", Map.of("TableName", newName), "ResourceNotFoundException");
        }
    }

    CommandException createConcurrentRunError() {
        return new CommandException(
                "table %s was created or restored since this command started, and is unchanged; another run may have completed this restore"
                        .formatted(targetName));
    }

    /** Valid after {@link #createTables}. */
    TableSchema getStagingTable() {
        return Objects.requireNonNull(staging);
    }

    ItemInserter createInserter(int fileIndex) {
        return new ItemInserter(
                stateTable,
                getFileKey(fileIndex),
                getStagingTable().name(),
                export.schema().keys().getFirst().name());
    }

    boolean isLoaded(int fileIndex) {
        return stateTable.getValue(getFileKey(fileIndex)).isPresent();
    }

    void recordLoaded(int fileIndex) {
        stateTable.insertValue(getFileKey(fileIndex), "loaded");
    }

    /**
     * Returns the generation that {@link #recordPublication} has stored, or the highest possible one for an entry of release 0.4.0.
     * Ignores an entry that was written for another state table than that of {@code ownTables}.
     */
    Optional<Long> findPublicationGeneration(String publicationId, InitialTables ownTables) {
        String prefix = ownTables.getTableId(stateTable.name()) + " ";
        return stateTable
                .getValue(PUBLICATION_KEY_PREFIX + publicationId)
                .map(value -> value.equals(LEGACY_PUBLICATION_VALUE) ? prefix + Long.MAX_VALUE : value)
                .filter(value -> value.startsWith(prefix))
                .map(value -> Long.parseLong(value.substring(prefix.length())));
    }

    /**
     * {@code generation} is the cluster's during the count of the items. The value also has the table's id, because a delayed write can
     * reach the state table of a later restore.
     */
    void recordPublication(String publicationId, InitialTables ownTables, long generation) {
        stateTable.insertValue(
                PUBLICATION_KEY_PREFIX + publicationId, ownTables.getTableId(stateTable.name()) + " " + generation);
    }

    /** Returns whether another run has created the state table since the start of this one. */
    boolean wasCreatedSince(InitialTables initialTables) {
        return TableSchema.fetchSchema(cluster, stateTable.name())
                .filter(table -> !initialTables.containsTable(table))
                .isPresent();
    }

    CommandException createExistsError(String tableName) {
        return new CommandException("table %s already exists; delete it, or pass --table %s:NEW_NAME or --replace"
                .formatted(tableName, export.schema().name()));
    }

    /** Throws if the staging table's name now denotes no table, or another one. */
    void requireStagingTable() {
        if (fetchStagingTable(formatReference(getStagingTable())).isEmpty()) {
            throw createDeletedError(getStagingTable().name());
        }
    }

    /** Throws unless the staging table has as many items as the export. A batch's marker can outlive its items. */
    void requireAllItems(ItemCounter counter) {
        String name = getStagingTable().name();
        long itemCount = counter.countItems(name);
        long expectedCount = export.countItems();
        if (itemCount != expectedCount) {
            requireStagingTable();
            throw new CommandException(
                    "staging table %s has %d items, expected %d: `cluster recover` or a client changed it; delete it and repeat the command"
                            .formatted(name, itemCount, expectedCount));
        }
    }

    /** Returns the reference of the table to load, which a concurrent run may have created. */
    private String createStagingTable(String key, String name, boolean omitsEncryptionSetting) {
        try {
            (omitsEncryptionSetting ? definition.withoutEncryptionSetting() : definition).createTable(cluster, name);
        } catch (CommandException exception) {
            String cause = String.valueOf(exception.getMessage());
            throw new CommandException(
                    "cannot create the staging table for %s: %s%s"
                            .formatted(
                                    targetName,
                                    cause,
                                    cause.contains(TableSchema.ENCRYPTION_OPTION)
                                            ? "; give every node a master key, or repeat the command with --omit-sse"
                                            : ""),
                    exception);
        }
        String reference =
                formatReference(TableSchema.fetchSchema(cluster, name).orElseThrow(() -> createDeletedError(name)));
        try {
            return stateTable.insertValue(key, reference);
        } catch (CommandException exception) {
            // The run that has deleted the state may not have seen this table.
            if (TableSchema.fetchSchema(cluster, stateTable.name()).isEmpty()) {
                var _ = cluster.callUnlessError("DeleteTable", Map.of("TableName", name), "ResourceNotFoundException");
            }
            throw exception;
        }
    }

    private String formatReference(TableSchema table) {
        return table.name() + " " + table.tableId() + formatInheritedOptions();
    }

    private Optional<TableSchema> fetchStagingTable(String reference) {
        return TableSchema.fetchSchema(cluster, reference.split(" ", 2)[0])
                .filter(table -> formatReference(table).equals(reference));
    }

    private static CommandException createDeletedError(String stagingName) {
        return new CommandException("staging table " + stagingName
                + " was deleted, or another run completed this restore; in the first case, repeat the command");
    }

    private String getFileKey(int fileIndex) {
        return getStagingTable().name() + "/" + fileIndex;
    }

    private void requireFingerprint(String source) {
        if (!source.split(" ", 2)[0].equals(export.computeFingerprint())) {
            throw createOtherSourceError();
        }
    }

    private void requireSchemaChecksum(String checksum) {
        if (!export.computeSchemaChecksum().equals(Optional.of(checksum))) {
            throw createOtherSourceError();
        }
    }

    private CommandException createOtherSourceError() {
        return new CommandException(
                "table %s has an incomplete restore from another backup or time, or with other keys, indexes or settings; finish that, or delete the tables whose names start with %s"
                        .formatted(targetName, stateTable.name()));
    }
}
