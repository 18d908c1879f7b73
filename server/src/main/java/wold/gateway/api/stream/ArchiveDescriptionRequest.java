package wold.gateway.api.stream;

import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import tools.jackson.core.JsonGenerator;
import wold.catalog.Catalog;
import wold.gateway.api.Call;
import wold.gateway.api.table.TableDescriptions;
import wold.item.TableDefinition;
import wold.metadata.ArchiveStatus;
import wold.metadata.DeletedTables;
import wold.metadata.Streams;
import wold.metadata.TableEvents;

/** DescribeArchive. Its tables are those of its timestamp: each change of a table that they lack commits after that. */
record ArchiveDescriptionRequest(Call call, boolean includesTables, long knownEventCount) implements Runnable {
    /** Parts of one version of the cluster map. */
    private record CatalogState(
            Collection<TableDefinition> tables,
            DeletedTables deletedTables,
            Streams streams,
            TableEvents events,
            int nextTableId,
            int deletionCount) {}

    /** After the first read of the map, this node's clocks have the readings of its peers. The second follows the timestamp. */
    @Override
    public void run() {
        call.refreshCatalog(() -> {
            long ownMillis = call.getContext().loop().clock().getWallMillis();
            long medianMillis = call.getContext().catalog().getMedianWallMillis(ownMillis);
            long timestamp = call.getContext().database().getStreams().getTimestamp();
            call.refreshCatalog(() -> {
                CatalogState state = readCatalogState();
                call.respondWithObject(
                        json -> writeDescription(json, state, timestamp, medianMillis == 0 ? ownMillis : medianMillis));
            });
        });
    }

    /** Another loop can replace the cached map between two getters. */
    private CatalogState readCatalogState() {
        Catalog catalog = call.getContext().catalog();
        while (true) {
            long version = catalog.getVersion();
            var state = new CatalogState(
                    catalog.getTables(),
                    catalog.getDeletedTables(),
                    catalog.getStreams(),
                    catalog.getTableEvents(),
                    catalog.getNextTableId(),
                    catalog.getDeletionCount());
            if (catalog.getVersion() == version) {
                return state;
            }
        }
    }

    private void writeDescription(JsonGenerator json, CatalogState state, long clockTimestamp, long wallMillis) {
        TableEvents events = state.events();
        long timestamp = Math.max(clockTimestamp, events.getLastTimestamp());
        json.writeStringProperty("CurrentTimestamp", Long.toString(timestamp))
                .writeStringProperty("CurrentMillis", Long.toString(wallMillis + (timestamp - clockTimestamp) / 1_000))
                .writeNumberProperty("NextTableNumber", state.nextTableId())
                .writeNumberProperty("DeletionCount", state.deletionCount());
        ArchiveStatus status = state.streams().archive();
        state.streams()
                .findStream(status.streamId())
                .ifPresent(stream -> json.writeStringProperty("ArchiveId", status.archiveId())
                        .writeNumberProperty("StreamId", stream.id())
                        .writeStringProperty("StreamArn", StreamNames.formatArn(call, stream))
                        .writeStringProperty("StreamStatus", stream.state().name())
                        .writeStringProperty("ArchivedTimestamp", Long.toString(status.timestamp())));
        json.writeArrayPropertyStart("Tables");
        state.tables().forEach(table -> writeTable(json, table));
        json.writeEndArray();
        json.writeNumberProperty("TableEventCount", events.count());
        if (includesTables) {
            List<TableEvents.Event> newEvents = events.listEventsAfter(knownEventCount);
            writeEvents(json, newEvents);
            writeDeletedTables(json, state.deletedTables(), newEvents);
            writePreviousDefinitions(json, events);
        }
    }

    private void writeTable(JsonGenerator json, TableDefinition table) {
        if (includesTables) {
            TableDescriptions.writeBackupEntry(json, table);
        } else {
            json.writeStartObject()
                    .writeStringProperty("TableName", table.name())
                    .writeStringProperty("TableId", table.computeUuid().toString())
                    .writeNumberProperty("TableNumber", table.id())
                    .writeNumberProperty("SettingsVersion", table.history().settingsVersion())
                    .writeEndObject();
        }
    }

    private static void writeDeletedTables(JsonGenerator json, DeletedTables tables, List<TableEvents.Event> events) {
        Set<Integer> tableIds = events.stream().map(TableEvents.Event::tableId).collect(Collectors.toSet());
        json.writeArrayPropertyStart("DeletedTables");
        tables.entries().stream()
                .map(DeletedTables.Entry::table)
                .filter(table -> tableIds.contains(table.id()))
                .forEach(table -> TableDescriptions.writeBackupEntry(json, table));
        json.writeEndArray();
    }

    private void writePreviousDefinitions(JsonGenerator json, TableEvents events) {
        json.writeArrayPropertyStart("PreviousDefinitions");
        for (TableEvents.PreviousDefinition definition : events.previousDefinitions()) {
            if (definition.eventIndex() >= knownEventCount) {
                json.writeStartObject()
                        .writeNumberProperty("EventIndex", definition.eventIndex())
                        .writeName("Table");
                TableDescriptions.writeBackupEntry(json, definition.table());
                json.writeEndObject();
            }
        }
        json.writeEndArray();
    }

    private static void writeEvents(JsonGenerator json, List<TableEvents.Event> events) {
        json.writeArrayPropertyStart("TableEvents");
        events.forEach(event -> json.writeStartObject()
                .writeStringProperty("Timestamp", Long.toString(event.timestamp()))
                .writeNumberProperty("Millis", event.wallMillis())
                .writeNumberProperty("TableNumber", event.tableId())
                .writeStringProperty("Kind", event.kind().name())
                .writeEndObject());
        json.writeEndArray();
    }
}
