package wold.tools.archive;

import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import wold.item.TableDefinition;
import wold.metadata.TableEvents;
import wold.tools.backup.RestoreTables;
import wold.tools.backup.TableSchema;
import wold.tools.cluster.CommandException;

/** Derives the tables at a timestamp from the two checkpoints around it, and from the table events between those. */
final class CutTables {
    /** A table's number and its definition at the cut. */
    record Table(int number, TableSchema schema) {}

    /** The numbers of the tables that have a change through the cut, and after it, between the two checkpoints. */
    record WrittenTables(Set<Integer> throughCut, Set<Integer> afterCut) {}

    private final CheckpointInterval interval;
    private final Map<Integer, TableSchema> tablesBefore;
    private final Map<Integer, TableSchema> tablesAfter;
    private final long timestamp;
    private final long wallMillis;
    private final Set<String> tableNames;
    private final Map<String, Table> tableByName = new TreeMap<>();

    /** What the archive does not determine about the selected table with a name. */
    private final Map<String, String> uncertaintyByName = new TreeMap<>();

    /** Selects the tables in {@code tableNames}, or all if that is empty. */
    CutTables(CheckpointInterval interval, long timestamp, long wallMillis, Set<String> tableNames) {
        this.interval = interval;
        this.timestamp = timestamp;
        this.wallMillis = wallMillis;
        this.tableNames = tableNames;
        tablesBefore = interval.before().requireTables();
        tablesAfter = interval.after().requireTables();
    }

    /** Throws if the archive does not determine a selected table. With {@code allowsInexactTables}, it suffices that it determines the items. */
    Map<String, Table> selectTables(Supplier<WrittenTables> readWrittenTables, boolean allowsInexactTables) {
        List<TableEvents.Event> events = interval.after().events();
        // After an outage, an earlier time can have the later checkpoint's timestamp.
        if (timestamp == interval.after().timestamp()
                && (events != null || interval.before().equals(interval.after()))) {
            tablesAfter.forEach(this::addTable);
        } else if (events != null) {
            applyEvents(events);
        } else {
            inferFromWrites(readWrittenTables);
        }
        if (!allowsInexactTables && !uncertaintyByName.isEmpty()) {
            throw new CommandException(
                    "%s %s; choose a time outside that interval, select other tables with --table, or pass --allow-inexact-tables to restore the exact items with a checkpoint's definitions"
                            .formatted(String.join(", and ", uncertaintyByName.values()), interval.describeTimes()));
        }
        for (String name : tableNames) {
            if (!tableByName.containsKey(name)) {
                throw new CommandException(
                        "the archive has no table \"" + name + "\" at " + Instant.ofEpochMilli(wallMillis));
            }
        }
        return tableByName;
    }

    /** Returns a sentence for each table of {@link #selectTables} whose definition or existence is uncertain. */
    List<String> listWarnings() {
        return uncertaintyByName.entrySet().stream()
                .map(entry -> "Inexact: %s %s. %s"
                        .formatted(
                                entry.getValue(),
                                interval.describeTimes(),
                                tableByName.containsKey(entry.getKey())
                                        ? "It gets the settings of one of those times, without a time to live and without global indexes."
                                        : "It has no item, and is omitted."))
                .toList();
    }

    /** After a pause of a node, release 0.4.0 could list a table only in the checkpoint after the one with its first changes. */
    void requireNoLateTable(Checkpoint next, Supplier<WrittenTables> readWrittenTables) {
        Map<Integer, TableSchema> newTables = new TreeMap<>(next.requireTables());
        newTables.keySet().removeIf(number -> tablesBefore.containsKey(number) || tablesAfter.containsKey(number));
        newTables.values().removeIf(table -> !isSelected(table) || Objects.equals(table.restored(), true));
        if (interval.after().eventCount() == null && !newTables.isEmpty()) {
            newTables.keySet().retainAll(readWrittenTables.get().throughCut());
            if (!newTables.isEmpty()) {
                throw createIntervalError("the archive has changes but no definition of the tables "
                        + newTables.values().stream().map(TableSchema::name).toList());
            }
        }
    }

    private void applyEvents(List<TableEvents.Event> events) {
        Map<Boolean, List<TableEvents.Event>> eventsBySide =
                events.stream().collect(Collectors.partitioningBy(this::precedesCut));
        List<TableEvents.Event> earlier = eventsBySide.getOrDefault(true, List.of());
        List<TableEvents.Event> later = eventsBySide.getOrDefault(false, List.of());
        Map<Integer, TableSchema> namedBefore = new HashMap<>(tablesBefore);
        namedBefore.values().removeIf(table -> TableDefinition.isStagingName(table.name()));
        Set<Integer> numbers = new HashSet<>(namedBefore.keySet());
        for (TableEvents.Event event : earlier) {
            if (event.kind() == TableEvents.Kind.REMOVED) {
                numbers.remove(event.tableId());
            } else {
                numbers.add(event.tableId());
            }
        }
        boolean hasUnknownTable = false;
        for (int number : numbers) {
            TableSchema before = namedBefore.get(number);
            TableSchema after = findTableAfter(number);
            TableSchema superseded = findSupersededDefinition(events, number);
            if (before != null && !hasUpdate(earlier, number)) {
                addTable(number, before);
            } else if (after != null && !hasUpdate(later, number)) {
                addTable(number, after);
            } else if (superseded != null) {
                addTable(number, superseded);
            } else if (before != null || after != null) {
                addTableWithUnknownSettings(number, Objects.requireNonNull(before != null ? before : after));
            } else {
                hasUnknownTable = true;
            }
        }
        // The unknown table has none of the names that another table has at the cut.
        if (hasUnknownTable && (tableNames.isEmpty() || !tableByName.keySet().containsAll(tableNames))) {
            throw createIntervalError("a table that the archive does not know was deleted");
        }
    }

    /** An event that was still uncommitted at the earlier checkpoint can have a lower timestamp. */
    private boolean precedesCut(TableEvents.Event event) {
        return Math.max(event.timestamp(), interval.before().timestamp() + 1) <= timestamp;
    }

    /** Returns the definition that the table's first event after the cut has superseded, or null if there is none or it is unknown. */
    private @Nullable TableSchema findSupersededDefinition(List<TableEvents.Event> events, int number) {
        for (int position = 0; position < events.size(); position++) {
            TableEvents.Event event = events.get(position);
            if (event.tableId() == number && !precedesCut(event)) {
                return interval.after().findPreviousDefinition(position);
            }
        }
        return null;
    }

    private @Nullable TableSchema findTableAfter(int number) {
        Map<Integer, TableSchema> deletedTables = interval.after().deletedTables();
        return tablesAfter.getOrDefault(number, deletedTables == null ? null : deletedTables.get(number));
    }

    private static boolean hasUpdate(List<TableEvents.Event> events, int number) {
        return events.stream().anyMatch(event -> event.tableId() == number && event.kind() == TableEvents.Kind.UPDATED);
    }

    private void addTableWithUnknownSettings(int number, TableSchema table) {
        addInexactTable(
                number,
                table,
                "the settings of table " + table.name()
                        + ", such as its time to live, are unknown at that time, because they changed");
    }

    /** A time to live that the table did not have would delete restored items, and a unique index could fail. */
    private void addInexactTable(int number, TableSchema table, String uncertainty) {
        if (isSelected(table)) {
            addTable(number, table.withoutTimeToLiveAndGlobalIndexes());
            uncertaintyByName.put(table.name(), uncertainty);
        }
    }

    /** Without events, only a table that is the same at both checkpoints, or that is new, unchanged and written, is certain. */
    private void inferFromWrites(Supplier<WrittenTables> readWrittenTables) {
        tablesBefore.forEach((number, before) -> {
            if (!isListedAfter(number)) {
                addInexactTable(
                        number,
                        before,
                        "the existence and the settings of table " + before.name()
                                + ", such as its time to live, are unknown at that time, because it was deleted");
            } else if (before.equals(tablesAfter.get(number))) {
                addTable(number, before);
            } else {
                addTableWithUnknownSettings(number, before);
            }
        });
        if (hasUnlistedDeletion()
                && (tableNames.isEmpty()
                        || !tableNames.stream()
                                .map(tableByName::get)
                                .allMatch(table -> table != null && isListedAfter(table.number())))) {
            throw createIntervalError("a table that the archive does not know was deleted");
        }
        WrittenTables written = null;
        for (Map.Entry<Integer, TableSchema> entry : tablesAfter.entrySet()) {
            TableSchema table = entry.getValue();
            Table previous = tableByName.get(table.name());
            if (!isSelected(table) || (previous != null && previous.number() == entry.getKey())) {
                continue;
            }
            written = written == null ? readWrittenTables.get() : written;
            if (previous != null && written.afterCut().contains(previous.number())) {
                continue;
            }
            if (Objects.equals(table.restored(), true)) {
                throw createIntervalError("table " + table.name() + " was restored or undeleted");
            }
            String uncertainty = "the existence and the settings of table " + table.name()
                    + ", such as its time to live, are unknown at that time, because it was created";
            if (written.throughCut().contains(entry.getKey())) {
                if (Objects.equals(table.settingsVersion(), 0)) {
                    addTable(entry.getKey(), table);
                } else {
                    addTableWithUnknownSettings(entry.getKey(), table);
                }
            } else if (previous != null) {
                throw createIntervalError("table " + table.name() + " was deleted, and created or undeleted,");
            } else if (Double.parseDouble(table.creationTime()) * 1_000 <= wallMillis) {
                // One node's clock decides only whether a table without changes exists.
                addInexactTable(entry.getKey(), table, uncertainty);
            } else {
                uncertaintyByName.put(table.name(), uncertainty);
            }
        }
    }

    /** Returns whether a table had its name only between the two checkpoints. */
    private boolean hasUnlistedDeletion() {
        return interval.after().deletionCount() - interval.before().deletionCount()
                > tablesBefore.entrySet().stream()
                        .filter(entry ->
                                !TableDefinition.isStagingName(entry.getValue().name())
                                        && !isListedAfter(entry.getKey()))
                        .count();
    }

    /** An undeletion changes the TableId. */
    private boolean isListedAfter(int number) {
        TableSchema after = tablesAfter.get(number);
        return after != null
                && Objects.equals(
                        after.tableId(),
                        Objects.requireNonNull(tablesBefore.get(number)).tableId());
    }

    private void addTable(int number, TableSchema table) {
        if (isSelected(table)) {
            tableByName.put(table.name(), new Table(number, table));
            uncertaintyByName.remove(table.name());
        }
    }

    private boolean isSelected(TableSchema table) {
        return !RestoreTables.isInternal(table) && (tableNames.isEmpty() || tableNames.contains(table.name()));
    }

    private CommandException createIntervalError(String cause) {
        return new CommandException("%s %s; choose a time outside that interval, or select other tables with --table"
                .formatted(cause, interval.describeTimes()));
    }
}
