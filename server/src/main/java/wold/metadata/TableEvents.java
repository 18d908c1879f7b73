package wold.metadata;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.item.TableDefinition;

/**
 * The latest changes of tables during a continuous backup, by which its archive orders them among the writes.
 *
 * @param count the number of all events, the evicted ones included
 * @param events oldest first; their timestamps never decrease
 * @param previousDefinitions the definitions that the latest updates and removals have superseded, oldest first
 */
public record TableEvents(long count, List<Event> events, List<PreviousDefinition> previousDefinitions) {
    public static final TableEvents NONE = new TableEvents(0, List.of(), List.of());

    static final int MAX_EVENT_COUNT = 1_024;

    /** Limits the encoded {@code previousDefinitions}, because every change of the map writes them. */
    static final int MAX_DEFINITION_BYTES = 64 << 10;

    /** What happened to a table. */
    public enum Kind {
        /** It was created, undeleted, or published by a restore. */
        ADDED,
        /** A setting, a tag or an index has changed. */
        UPDATED,
        /** It was deleted or replaced. */
        REMOVED
    }

    /** {@code timestamp} is a reading of the clock of commit timestamps, and {@code wallMillis} of the same node's wall clock, as {@link wold.time.WallTimes} corrects it. */
    public record Event(long timestamp, long wallMillis, int tableId, Kind kind) {}

    /** {@code table} is the definition until the event that {@code eventIndex} other events precede. */
    public record PreviousDefinition(long eventIndex, TableDefinition table) {
        private void writeTo(ByteWriter writer) {
            ClusterMapCodec.writeTable(writer.writeVarint(eventIndex), table);
        }
    }

    /** Returns {@code changed} with an event for each table in which it differs from {@code previous}. */
    public static ClusterMap recordEvents(
            ClusterMap previous, ClusterMap changed, LongSupplier readTimestamp, LongSupplier readWallMillis) {
        if (changed.streams().archive().equals(ArchiveStatus.NONE)
                || changed.tables().equals(previous.tables())) {
            return changed;
        }
        TableEvents recorded = changed.tableEvents();
        long timestamp = Math.max(readTimestamp.getAsLong(), recorded.getLastTimestamp());
        long wallMillis = Math.max(0, readWallMillis.getAsLong());
        Map<Integer, TableDefinition> oldTables = indexTablesById(previous);
        Map<Integer, TableDefinition> newTables = indexTablesById(changed);
        List<Event> events = new ArrayList<>(recorded.events);
        List<PreviousDefinition> definitions = new ArrayList<>(recorded.previousDefinitions);
        long evictedCount = recorded.count - recorded.events.size();
        BiConsumer<TableDefinition, Kind> recordChange = (old, kind) -> {
            // A duplicate key is a part of an item, which must not outlast its index.
            definitions.add(new PreviousDefinition(evictedCount + events.size(), old.withoutDuplicateKeys()));
            events.add(new Event(timestamp, wallMillis, old.id(), kind));
        };
        oldTables.values().stream()
                .filter(old -> !newTables.containsKey(old.id()))
                .forEach(old -> recordChange.accept(old, Kind.REMOVED));
        newTables.forEach((id, table) -> {
            TableDefinition old = oldTables.get(id);
            if (old == null) {
                events.add(new Event(timestamp, wallMillis, id, Kind.ADDED));
            } else if (old.history().settingsVersion() != table.history().settingsVersion()) {
                recordChange.accept(old, Kind.UPDATED);
            }
        });
        long count = evictedCount + events.size();
        return changed.withTableEvents(new TableEvents(
                count,
                List.copyOf(events.subList(Math.max(0, events.size() - MAX_EVENT_COUNT), events.size())),
                selectLatestDefinitions(definitions, count - MAX_EVENT_COUNT)));
    }

    private static List<PreviousDefinition> selectLatestDefinitions(
            List<PreviousDefinition> definitions, long minEventIndex) {
        var writer = new ByteWriter(0);
        int startIndex = definitions.size();
        while (startIndex > 0 && definitions.get(startIndex - 1).eventIndex >= minEventIndex) {
            definitions.get(startIndex - 1).writeTo(writer);
            if (writer.getLength() > MAX_DEFINITION_BYTES) {
                break;
            }
            startIndex--;
        }
        return List.copyOf(definitions.subList(startIndex, definitions.size()));
    }

    /** Returns the events after the first {@code knownCount}, unless they are evicted. */
    public List<Event> listEventsAfter(long knownCount) {
        return events.subList(events.size() - Math.clamp(count - knownCount, 0, events.size()), events.size());
    }

    /** Returns 0 before the first event. */
    public long getLastTimestamp() {
        return events.isEmpty() ? 0 : events.getLast().timestamp();
    }

    /** Omits the staging tables, which no archive restores. */
    private static SortedMap<Integer, TableDefinition> indexTablesById(ClusterMap map) {
        SortedMap<Integer, TableDefinition> tables = new TreeMap<>();
        map.tables().values().stream()
                .filter(table -> !TableDefinition.isStagingName(table.name()))
                .forEach(table -> tables.put(table.id(), table));
        return tables;
    }

    void writeTo(ByteWriter writer) {
        ClusterMapCodec.writeList(
                writer.writeVarint(count),
                events,
                (target, event) -> target.writeVarint(event.timestamp())
                        .writeVarint(event.wallMillis())
                        .writeVarint(event.tableId())
                        .writeByte(event.kind().ordinal()));
        ClusterMapCodec.writeList(writer, previousDefinitions, (target, definition) -> definition.writeTo(target));
    }

    static TableEvents readFrom(ByteReader reader) {
        return new TableEvents(
                reader.readVarlong(),
                ClusterMapCodec.readList(
                        reader,
                        source -> new Event(
                                source.readVarlong(),
                                source.readVarlong(),
                                source.readVarint(),
                                source.readEnum(Kind.values()))),
                ClusterMapCodec.readList(
                        reader,
                        source -> new PreviousDefinition(source.readVarlong(), ClusterMapCodec.readTable(source))));
    }
}
