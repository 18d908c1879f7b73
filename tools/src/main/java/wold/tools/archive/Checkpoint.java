package wold.tools.archive;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import wold.metadata.TableEvents;
import wold.tools.backup.DataFile;
import wold.tools.backup.TableSchema;

/**
 * One line of a period's index. The period has every change through {@code timestamp}.
 *
 * @param wallMillis the median of the sites' clocks at {@code timestamp}
 * @param files the changes since the previous checkpoint
 * @param deletionCount the cluster's count of deleted tables, without staging tables
 * @param tables the cluster's tables by their numbers, or null if they equal those of the previous checkpoint
 * @param eventCount the cluster's count of table events; null before cluster version 5
 * @param events all table events since the previous checkpoint, or null if they are unknown
 * @param deletedTables the last definitions of the tables that those events have removed, without purged ones; or null for none
 * @param previousDefinitions the definitions that those events have superseded, by their indexes among all events; or null for none. The cluster retains only the latest
 */
record Checkpoint(
        long timestamp,
        long wallMillis,
        List<DataFile> files,
        int deletionCount,
        @JsonSetter(nulls = Nulls.SET) @Nullable Map<Integer, TableSchema> tables,
        @JsonSetter(nulls = Nulls.SET) @Nullable Long eventCount,
        @JsonSetter(nulls = Nulls.SET) @Nullable List<TableEvents.Event> events,
        @JsonSetter(nulls = Nulls.SET) @Nullable Map<Integer, TableSchema> deletedTables,
        @JsonSetter(nulls = Nulls.SET) @Nullable Map<Long, TableSchema> previousDefinitions) {
    Checkpoint withTables(@Nullable Map<Integer, TableSchema> newTables) {
        return new Checkpoint(
                timestamp,
                wallMillis,
                files,
                deletionCount,
                newTables,
                eventCount,
                events,
                deletedTables,
                previousDefinitions);
    }

    Checkpoint withoutDefinitions() {
        return new Checkpoint(timestamp, wallMillis, files, deletionCount, null, eventCount, events, null, null);
    }

    /** Returns the first checkpoint of a period that continues this one's. */
    Checkpoint withoutChanges() {
        return new Checkpoint(timestamp, wallMillis, List.of(), deletionCount, tables, eventCount, null, null, null);
    }

    /** Returns the definition that the element of {@code events} at {@code position} has superseded, or null if that is unknown. */
    @Nullable
    TableSchema findPreviousDefinition(int position) {
        return previousDefinitions == null || eventCount == null || events == null
                ? null
                : previousDefinitions.get(eventCount - events.size() + position);
    }

    /** Valid for a checkpoint of {@link Period#visitCheckpoints}. */
    Map<Integer, TableSchema> requireTables() {
        return Objects.requireNonNull(tables);
    }
}
