package wold.tools.archive;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import wold.metadata.TableEvents;
import wold.time.TimestampClock;
import wold.tools.backup.ClusterClient;
import wold.tools.backup.TableSchema;

/** A response of DescribeArchive. */
record ArchiveDescription(JsonNode json) {
    static ArchiveDescription fetchDescription(ClusterClient cluster) {
        return new ArchiveDescription(cluster.callOperation("DescribeArchive", Map.of()));
    }

    /** Unlike {@link #fetchDescription}, it gets the tables of its timestamp from any cluster. */
    static ArchiveDescription fetchForCheckpoint(
            ClusterClient cluster, boolean includesTables, @Nullable Long knownEventCount) {
        return new ArchiveDescription(cluster.callOperation(
                "DescribeArchive",
                Map.of(
                        "IncludeTables",
                        includesTables,
                        "KnownEventCount",
                        Long.toString(knownEventCount == null ? 0 : knownEventCount))));
    }

    /** Returns the last definitions of the tables that the described events have removed, unless they are purged; or null for none. */
    @Nullable
    Map<Integer, TableSchema> parseDeletedTables() {
        return json.path("DeletedTables").isEmpty() ? null : TableSchema.parseTables(json.path("DeletedTables"));
    }

    /** Returns the definitions that the described events have superseded, by the indexes of those among all events; or null for none. */
    @Nullable
    Map<Long, TableSchema> parsePreviousDefinitions() {
        Map<Long, TableSchema> tableByEventIndex = new TreeMap<>();
        json.path("PreviousDefinitions")
                .forEach(definition -> tableByEventIndex.put(
                        definition.path("EventIndex").asLong(), TableSchema.parseTable(definition.path("Table"))));
        return tableByEventIndex.isEmpty() ? null : tableByEventIndex;
    }

    long getArchivedTimestamp() {
        return json.path("ArchivedTimestamp").asLong();
    }

    long getEventCount() {
        return json.path("TableEventCount").asLong();
    }

    /** Returns the table events after the first {@code previousCount}, or null if this description lacks one. */
    @Nullable
    List<TableEvents.Event> listEventsAfter(@Nullable Long previousCount) {
        long count = getEventCount();
        JsonNode events = json.path("TableEvents");
        if (previousCount == null || count < previousCount || count - previousCount > events.size()) {
            return null;
        }
        return events.valueStream()
                .skip(events.size() - (count - previousCount))
                .map(event -> new TableEvents.Event(
                        event.path("Timestamp").asLong(),
                        event.path("Millis").asLong(),
                        event.path("TableNumber").asInt(),
                        TableEvents.Kind.valueOf(event.path("Kind").asString())))
                .toList();
    }

    long getTimestamp() {
        return json.path("CurrentTimestamp").asLong();
    }

    /** Every later table or stream has a higher id. */
    int getHighestId() {
        return json.path("NextTableNumber").asInt() - 1;
    }

    int getDeletionCount() {
        return json.path("DeletionCount").asInt();
    }

    long getWallMillis() {
        return json.path("CurrentMillis").asLong();
    }

    /** Returns an empty string unless the cluster has a continuous backup. */
    String getStreamArn() {
        return json.path("StreamArn").asString("");
    }

    /** Returns whether the cluster records for this archive, and has neither been rolled back before {@code timestamp} nor recovered since. */
    boolean hasHistory(String archiveId, String streamArn, long timestamp) {
        return json.path("ArchiveId").asString("").equals(archiveId)
                && extractResource(getStreamArn()).equals(extractResource(streamArn))
                && json.path("StreamStatus").asString().equals("ENABLED")
                && getArchivedTimestamp() >= timestamp
                && TimestampClock.getGeneration(getTimestamp()) == TimestampClock.getGeneration(timestamp);
    }

    /** Omits the region and the account, which follow the cluster's configuration. */
    static String extractResource(String streamArn) {
        return streamArn.substring(streamArn.indexOf('/') + 1);
    }

    /** Valid for a period whose earlier writes had all committed before this description. */
    Period.Header createPeriodHeader(Period.@Nullable Signing signing, TableWindows windows) {
        return new Period.Header(
                getStreamArn(), json.path("NextTableNumber").asInt(), signing, windows.getEarliestMillisByTableId());
    }

    /** Returns a mutable request of UpdateArchive for the described stream. */
    Map<String, Object> createUpdate(String action) {
        return new HashMap<>(
                Map.of("Action", action, "ArchiveId", json.path("ArchiveId"), "StreamId", json.path("StreamId")));
    }
}
