package wold.catalog;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import wold.item.ConflictMode;
import wold.item.StreamDefinition;
import wold.item.StreamDefinition.State;
import wold.item.StreamView;
import wold.item.TableDefinition;
import wold.metadata.ClusterMap;
import wold.metadata.MapCommand;
import wold.metadata.StreamSegment;
import wold.metadata.Streams;

/** The rules for changing streams, as functions of the map. */
public final class StreamChanges {
    private StreamChanges() {}

    /** Returns whether the table's last stream is fully disabled or, for {@code isEnabling} false, fully enabled. */
    static boolean canChangeStream(ClusterMap map, int tableId, boolean isEnabling) {
        State state = map.streams()
                .findLatestStream(tableId)
                .map(StreamDefinition::state)
                .orElse(State.DISABLED);
        return state == (isEnabling ? State.DISABLED : State.ENABLED);
    }

    static ClusterMap addStream(ClusterMap map, TableDefinition table, StreamView view, long wallMillis) {
        Set<Long> usedMillis = map.streams().entries().stream()
                .map(StreamDefinition::creationMillis)
                .collect(Collectors.toSet());
        long creationMillis = wallMillis;
        while (usedMillis.contains(creationMillis)) {
            creationMillis++;
        }
        var keys = new TableDefinition(
                table.id(),
                table.name(),
                table.partitionKey(),
                table.sortKey(),
                0,
                false,
                null,
                false,
                ConflictMode.EXCLUSIVE);
        var layout = new StreamDefinition.Layout(map.topology().getRanges().getDataShardCount(), false);
        var stream = new StreamDefinition(
                map.nextTableId(), keys, view, creationMillis, State.ENABLING, StreamDefinition.Bounds.UNKNOWN, layout);
        return map.withMinNextTableId(stream.id() + 1).withStreams(map.streams().withStream(stream));
    }

    /** A longer retention restores no record that has expired. */
    public static ClusterMap setRetention(ClusterMap map, int retentionSeconds, long nowTimestamp) {
        Streams streams = map.streams();
        if (retentionSeconds > streams.retentionSeconds()) {
            streams = streams.withMinRetainedTimestamp(streams.computeRetainedTimestamp(nowTimestamp));
        }
        return map.withStreams(streams.withRetention(retentionSeconds));
    }

    public static ClusterMap startSegment(ClusterMap map, MapCommand.StartStreamSegment command, long wallMillis) {
        StreamDefinition stream = map.streams().findStream(command.streamId()).orElse(null);
        if (stream == null) {
            return map;
        }
        List<StreamSegment> segments = new ArrayList<>(map.streams().listSegments(stream));
        StreamSegment pending = segments.getLast().isPending() ? segments.removeLast() : null;
        StreamSegment previous = segments.getLast();
        if (previous.creationMillis() != command.previousMillis()) {
            return map;
        }
        if (pending != null) {
            segments.add(new StreamSegment(
                    stream.id(),
                    pending.creationMillis(),
                    Math.max(command.startTimestamp(), previous.startTimestamp() + 1)));
        } else if (command.startTimestamp() == StreamSegment.PENDING
                && stream.state() == State.ENABLED
                && segments.size() < StreamSegment.MAX_COUNT) {
            segments.add(new StreamSegment(
                    stream.id(), Math.max(wallMillis, previous.creationMillis() + 1), StreamSegment.PENDING));
        } else {
            return map;
        }
        return map.withStreams(map.streams().withSegments(stream.id(), segments));
    }

    /** Gives an undeleted table a new stream if its deletion has disabled one. */
    static ClusterMap resumeStream(ClusterMap map, TableDefinition table, long wallMillis) {
        return map.streams()
                .findLatestStream(table.id())
                .filter(stream -> !stream.table().isActive())
                .map(stream -> addStream(map, table, stream.view(), wallMillis))
                .orElse(map);
    }

    static ClusterMap markDisabling(ClusterMap map, TableDefinition table) {
        return map.streams()
                .findLatestStream(table.id())
                .filter(StreamDefinition::isOpen)
                .map(stream -> map.withStreams(map.streams()
                        .withStream(new StreamDefinition(
                                stream.id(),
                                stream.table().withState(table.id(), table.state()),
                                stream.view(),
                                stream.creationMillis(),
                                State.DISABLING,
                                stream.bounds(),
                                stream.layout()))))
                .orElse(map);
    }

    /** Disables the streams of the earlier tables with the name of {@code table}. */
    static ClusterMap disableReplacedStreams(ClusterMap map, TableDefinition table) {
        ClusterMap changed = map;
        for (StreamDefinition stream : map.streams().entries()) {
            TableDefinition owner = stream.table();
            if (owner.name().equals(table.name()) && owner.id() != table.id()) {
                changed = markDisabling(changed, owner.withState(owner.id(), TableDefinition.State.DELETING));
            }
        }
        return changed;
    }

    public static ClusterMap completeTransition(ClusterMap map, MapCommand.CompleteStream completion) {
        StreamDefinition stream =
                map.streams().findStream(completion.streamId()).orElse(null);
        if (stream == null || stream.state() != completion.state()) {
            return map;
        }
        ClusterMap changed = map.withStreams(map.streams()
                .withStream(stream.withState(stream.isOpen() ? State.ENABLED : State.DISABLED, completion.bounds())));
        TableDefinition table = findCreatingTable(map, stream);
        return table == null ? changed : changed.withTable(table.withState(table.id(), TableDefinition.State.ACTIVE));
    }

    /** Returns the stream's table if that has not accepted any write yet. */
    static @Nullable TableDefinition findCreatingTable(ClusterMap map, StreamDefinition stream) {
        TableDefinition table = map.tables().get(stream.table().name());
        return table != null && table.id() == stream.table().id() && table.state() == TableDefinition.State.CREATING
                ? table
                : null;
    }
}
