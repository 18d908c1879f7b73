package wold.history;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Converts a history with snapshots into one that must be strictly serializable. Committed writes and snapshots keep their
 * times. Any other call is extended to the whole of each period in which a snapshot was created, if it overlaps that, and such a read is split by item,
 * because a snapshot does not respect the order that a reader imposes on concurrent writes of different items.
 */
final class SnapshotHistory {
    /** Disjoint periods. */
    private final NavigableMap<Long, Long> endByStartNanos = new TreeMap<>();

    private SnapshotHistory() {}

    static List<Event> convertEvents(List<Event> events) {
        var history = new SnapshotHistory();
        events.stream()
                .filter(Event.Snapshot.class::isInstance)
                .sorted(Comparator.comparingLong(Event::startNanos))
                .forEach(history::addPeriod);
        return events.stream().flatMap(history::convertEvent).toList();
    }

    private void addPeriod(Event snapshot) {
        endByStartNanos.merge(convertTime(snapshot.startNanos()), snapshot.endNanos(), Math::max);
    }

    private long convertTime(long nanos) {
        Map.Entry<Long, Long> period = endByStartNanos.floorEntry(nanos);
        return period != null && nanos <= period.getValue() ? period.getKey() : nanos;
    }

    private boolean overlapsPeriod(Event event) {
        Map.Entry<Long, Long> period = endByStartNanos.floorEntry(event.endNanos());
        return period != null && event.startNanos() <= period.getValue();
    }

    private Stream<Event> convertEvent(Event event) {
        long start = convertTime(event.startNanos());
        Map.Entry<Long, Long> lastPeriod = endByStartNanos.floorEntry(event.endNanos());
        long end = lastPeriod == null ? event.endNanos() : Math.max(event.endNanos(), lastPeriod.getValue());
        return switch (event) {
            case Event.Write write when write.outcome() == RecordedOutcome.Status.COMMITTED -> Stream.of(write);
            case Event.Write write -> Stream.of(new Event.Write(start, end, write.request(), write.outcome()));
            case Event.Lookup lookup ->
                Stream.of(new Event.Lookup(start, end, lookup.token(), lookup.revoking(), lookup.outcome()));
            case Event.Snapshot snapshot ->
                Stream.of(new Event.Read(snapshot.startNanos(), snapshot.endNanos(), snapshot.items()));
            case Event.Read read
            when overlapsPeriod(read) ->
                read.items().entrySet().stream()
                        .map(item -> new Event.Read(start, end, Map.of(item.getKey(), item.getValue())));
            case Event.Read read -> Stream.of(new Event.Read(start, end, read.items()));
        };
    }
}
