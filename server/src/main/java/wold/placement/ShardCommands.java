package wold.placement;

import java.util.List;
import java.util.stream.Stream;
import wold.catalog.IdRetirement;
import wold.item.HashRange;
import wold.item.ShardRanges;
import wold.item.ShardSplit;
import wold.item.StreamDefinition;
import wold.item.TableDefinition;
import wold.metadata.ClusterMap;
import wold.time.TimestampClock;
import wold.transaction.protocol.Command;
import wold.transaction.protocol.ItemChange;
import wold.transaction.protocol.Position;
import wold.transaction.protocol.SplitBatch;

/** Creates the entries that make a data shard agree with the cluster map, after a loss of its own entries or of its parent's. */
public final class ShardCommands {
    private ShardCommands() {}

    /** {@code isEmpty} says that no row of {@code shard} survives. */
    public static List<Command> listCommands(ClusterMap map, int shard, boolean isEmpty) {
        return Stream.of(
                        Stream.<Command>of(new Command.FenceMap(map.version())),
                        streamRange(map, shard, isEmpty),
                        streamTableStates(map),
                        listStreamStates(map),
                        streamRetiredIds(map))
                .flatMap(part -> part)
                .toList();
    }

    /** The lost entries can include a split. The child of an unfinished one gets its range from its source shard. */
    private static Stream<Command> streamRange(ClusterMap map, int shard, boolean isEmpty) {
        ShardRanges ranges = map.topology().getRanges();
        // An empty parent must not replace the partial copy that its child may have.
        return ranges.listUnfinishedSplits().stream().anyMatch(split -> split.child() == shard)
                ? Stream.empty()
                : Stream.concat(
                        Stream.of(new Command.SetRange(ranges.getRange(shard)), new Command.FinishSplit(shard)),
                        ranges.getSplits().stream()
                                .filter(split -> split.parent() == shard && split.isPublished())
                                .filter(split -> isEmpty || !split.isUnfinished())
                                .flatMap(split -> repeatSplit(map, split)));
    }

    /** Ends the parent's stream shards at the split, and deletes its copy of the child's rows. No child gets the empty batch. */
    private static Stream<Command> repeatSplit(ClusterMap map, ShardSplit split) {
        List<Integer> keySpaceIds = Stream.concat(
                        map.tables().values().stream(),
                        map.deletedTables().entries().stream().map(entry -> entry.table()))
                .flatMap(table -> table.listKeySpaceIds().stream())
                .toList();
        return Stream.of(
                new Command.Split(
                        split.child(),
                        new HashRange(split.splitHash(), HashRange.HASH_COUNT),
                        split.timestamp(),
                        keySpaceIds,
                        SplitBatch.createOpening(new Position(split.parent(), 0, 0), ItemChange.NO_CHANGES)),
                new Command.FinishSplit(split.child()));
    }

    /** The lost entries can include a deletion or an undeletion that the map lists as complete, and so never repeats. */
    private static Stream<Command> streamTableStates(ClusterMap map) {
        return Stream.concat(
                map.deletedTables().entries().stream()
                        .map(entry -> entry.isRetained()
                                ? new Command.SetTableHidden(entry.table().id(), true, map.version())
                                : new Command.DropTable(entry.table().id())),
                map.tables().values().stream()
                        .filter(TableDefinition::isActive)
                        .map(table -> new Command.SetTableHidden(table.id(), false, map.version())));
    }

    /** The map no longer lists a purged table.  */
    private static Stream<Command> streamRetiredIds(ClusterMap map) {
        return Stream.of(new Command.RetireIds(IdRetirement.findRetiredIds(map)));
    }

    /** Likewise, the lost entries can have opened or closed a stream. */
    private static Stream<Command> listStreamStates(ClusterMap map) {
        return map.streams().entries().stream().map(stream -> {
            boolean isClosed = stream.state() == StreamDefinition.State.DISABLED;
            return new Command.SetStream(
                    stream.id(),
                    stream.table().id(),
                    stream.view(),
                    !isClosed,
                    isClosed ? stream.bounds().endTimestamp() : TimestampClock.NO_TIMESTAMP);
        });
    }
}
