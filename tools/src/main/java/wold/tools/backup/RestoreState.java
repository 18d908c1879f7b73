package wold.tools.backup;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import wold.tools.cluster.CommandException;

/**
 * The progress of one table's restore. It is kept in the table {@code TARGET.restoring}, which exists from before the
 * staging table's creation until that has been published as the target, so any machine can resume.
 */
final class RestoreState {
    private static final String SOURCE_KEY = "source";
    private static final String STAGING_KEY_PREFIX = "staging/";
    private static final String PUBLICATION_KEY_PREFIX = "publication/";

    private final ClusterClient cluster;
    private final TableExport export;
    private final String targetName;
    private final StateTable stateTable;
    private @Nullable TableSchema staging;

    RestoreState(ClusterClient cluster, TableExport export, String targetName) {
        this.cluster = cluster;
        this.export = export;
        this.targetName = targetName;
        stateTable = new StateTable(cluster, RestoreTables.getStateName(targetName));
    }

    /** Throws unless the state table is absent or belongs to a restore of this export. Changes nothing. */
    void requireSameSource() {
        if (TableSchema.fetchSchema(cluster, stateTable.name())
                .filter(table -> !RestoreTables.isInternal(table))
                .isPresent()) {
            throw createExistsError(stateTable.name());
        }
        stateTable.getValue(SOURCE_KEY).ifPresent(this::requireFingerprint);
    }

    Optional<TableSchema> fetchTarget() {
        return TableSchema.fetchSchema(cluster, targetName);
    }

    void createTables() {
        stateTable.createTable();
        requireFingerprint(stateTable.insertValue(SOURCE_KEY, export.computeFingerprint()));
        // An operator can delete the staging table between runs, and the next generation then starts from the
        // beginning.
        for (int generation = 0; staging == null; generation++) {
            String key = STAGING_KEY_PREFIX + generation;
            staging = TableSchema.fetchSchema(
                            cluster, stateTable.getValue(key).orElseGet(() -> createStagingTable(key)))
                    .orElse(null);
        }
        // Another run may have completed the restore since this one started.
        if (fetchTarget().isPresent()) {
            deleteState(TableSchema.listTableNames(cluster));
            throw createExistsError(targetName);
        }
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

    boolean hasPublication(String publicationId) {
        return stateTable.getValue(PUBLICATION_KEY_PREFIX + publicationId).isPresent();
    }

    void recordPublication(String publicationId) {
        stateTable.insertValue(PUBLICATION_KEY_PREFIX + publicationId, "requested");
    }

    /** Deletes the state table, and any staging table among {@code tableNames} that a run created and did not use. */
    void deleteState(List<String> tableNames) {
        tableNames.stream()
                .filter(name -> RestoreTables.isStagingNameOf(name, targetName))
                .forEach(this::deleteTable);
        deleteTable(stateTable.name());
    }

    CommandException createExistsError(String tableName) {
        return new CommandException("table %s already exists; delete it, or pass --table %s:NEW_NAME"
                .formatted(tableName, export.schema().name()));
    }

    /** Returns the name of the table to load, which a concurrent run may have created. */
    private String createStagingTable(String key) {
        String name = RestoreTables.createStagingName(targetName);
        export.schema().createTable(cluster, name);
        return stateTable.insertValue(key, name);
    }

    private void deleteTable(String name) {
        cluster.callUnlessError("DeleteTable", Map.of("TableName", name), "ResourceNotFoundException");
    }

    private String getFileKey(int fileIndex) {
        return getStagingTable().name() + "/" + fileIndex;
    }

    private void requireFingerprint(String fingerprint) {
        if (!fingerprint.equals(export.computeFingerprint())) {
            throw new CommandException(
                    "table %s has an incomplete restore from another backup or with other keys; finish that, or delete the tables whose names start with %s"
                            .formatted(targetName, stateTable.name()));
        }
    }
}
