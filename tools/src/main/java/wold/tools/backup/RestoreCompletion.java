package wold.tools.backup;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import wold.tools.cluster.CommandException;

/**
 * Ends a restore whose tables are published. Its state tables can only be deleted one by one, so the first of them records before
 * and after the result line that they are obsolete, and is deleted last.
 */
final class RestoreCompletion {
    /**
     * These entries have the names of all targets, separated by spaces. Entry 0 is written last. All keys have the id of their table,
     * because a delayed write can reach the state table of a later restore.
     */
    private static final String COMPLETION_KEY_PREFIX = "completion/";

    private static final String REPORT_KEY_PREFIX = "report/";

    /** Names of 255 characters stay below the size limit of an item. */
    private static final int MAX_NAMES_PER_ENTRY = 1_000;

    private RestoreCompletion() {}

    /** A restore whose states are obsolete. {@code isReported} means that it has printed its result. */
    record CompletedRestore(List<String> targetNames, boolean isReported) {
        /** Returns {@code tables} without the deleted ones, or throws after the deletion if the result may not have been printed. */
        InitialTables discardStates(ClusterClient cluster, InitialTables tables) {
            InitialTables remainingTables = deleteStates(cluster, tables, targetNames);
            if (!isReported) {
                throw createUnreportedError(targetNames);
            }
            return remainingTables;
        }
    }

    /**
     * {@code ownTables} has the state tables of this restore. No failure after the result line is thrown, because the caller would repeat a failed command, and
     * so revert the writes since the publication.
     */
    static void completeRestore(
            ClusterClient cluster,
            InitialTables ownTables,
            List<String> targetNames,
            Runnable printResult,
            PrintWriter log) {
        var firstTable = new StateTable(cluster, RestoreTables.getStateName(targetNames.getFirst()));
        String tableId = ownTables.getTableId(firstTable.name());
        List<List<String>> batches = targetNames.stream()
                .gather(Gatherers.windowFixed(MAX_NAMES_PER_ENTRY))
                .toList();
        for (int index = batches.size() - 1; index >= 0; index--) {
            firstTable.putValueIfTableExists(formatCompletionKey(tableId, index), String.join(" ", batches.get(index)));
        }
        printResult.run();
        runCleanup(log, () -> {
            firstTable.putValueIfTableExists(REPORT_KEY_PREFIX + tableId, "printed");
            deleteOwnStates(cluster, ownTables, targetNames);
        });
    }

    private static String formatCompletionKey(String tableId, int entryIndex) {
        return COMPLETION_KEY_PREFIX + tableId + "/" + entryIndex;
    }

    /** Returns no name unless {@code stateTable} records a completion. */
    private static List<String> fetchCompletedNames(StateTable stateTable, String tableId) {
        return Stream.iterate(0, index -> index + 1)
                .map(index -> stateTable.findStateValue(formatCompletionKey(tableId, index)))
                .takeWhile(Optional::isPresent)
                .flatMap(value -> Stream.of(value.orElseThrow().split(" ", -1)))
                .toList();
    }

    private static void runCleanup(PrintWriter log, Runnable cleanup) {
        try {
            cleanup.run();
        } catch (CommandException exception) {
            log.printf(
                            "The restore is complete, but its cleanup failed: %s. Delete any table NAME.restoring that remains.%n",
                            exception.getMessage())
                    .flush();
        }
    }

    /** Skips each target whose state table is no longer that of {@code ownTables}. */
    static void deleteOwnStates(ClusterClient cluster, InitialTables ownTables, List<String> targetNames) {
        InitialTables tables = InitialTables.fetchTables(cluster);
        deleteStates(
                cluster,
                tables,
                targetNames.stream()
                        .filter(name -> tables.getTableId(RestoreTables.getStateName(name))
                                .equals(ownTables.getTableId(RestoreTables.getStateName(name))))
                        .toList());
    }

    /**
     * Returns the complete restores of {@code selectedNames}, or of any table if that is empty, after which this run is a new restore.
     * Without {@code mayReplace}, it omits one whose targets all exist, and this run then ends that restore. It changes nothing.
     */
    static List<CompletedRestore> findCompletedRestores(
            ClusterClient cluster, InitialTables tables, Set<String> selectedNames, boolean mayReplace) {
        List<CompletedRestore> restores = new ArrayList<>();
        tables.tableIdByName().forEach((name, tableId) -> {
            var stateTable = new StateTable(cluster, name);
            List<String> targetNames =
                    RestoreTables.hasStateSuffix(name) ? fetchCompletedNames(stateTable, tableId) : List.of();
            if (targetNames.stream().anyMatch(target -> selectedNames.isEmpty() || selectedNames.contains(target))
                    && (mayReplace || !targetNames.stream().allMatch(tables::containsName))) {
                restores.add(new CompletedRestore(
                        targetNames,
                        stateTable.getValue(REPORT_KEY_PREFIX + tableId).isPresent()));
            }
        });
        return restores;
    }

    /** The command may be meant to resume that restore, and must then not revert the writes that have followed it. */
    static CommandException createUnreportedError(List<String> targetNames) {
        return new CommandException(
                "an earlier run has completed the restore of %s, and was interrupted. This run has only deleted its state; repeat the command for a new restore"
                        .formatted(String.join(", ", targetNames)));
    }

    /** Deletes the state tables of the targets, and any staging table that a run created and did not use. Returns the other tables. */
    @CanIgnoreReturnValue
    static InitialTables deleteStates(ClusterClient cluster, InitialTables tables, List<String> targetNames) {
        Map<String, String> remainingIds = new HashMap<>(tables.tableIdByName());
        for (String targetName : targetNames.reversed()) {
            String stateName = RestoreTables.getStateName(targetName);
            // A staging table's name sorts after that of its state table.
            List<String> names = remainingIds.keySet().stream()
                    .filter(name -> name.equals(stateName) || RestoreTables.isStagingNameOf(name, targetName))
                    .sorted()
                    .toList();
            for (String name : names.reversed()) {
                var _ = cluster.callUnlessError(
                        "DeleteTable",
                        Map.of("TableName", name, "TableId", remainingIds.remove(name)),
                        "ResourceNotFoundException");
            }
        }
        return new InitialTables(remainingIds);
    }
}
