package wold.placement;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import wold.item.HashRange;
import wold.item.ShardRanges;
import wold.item.ShardSplit;
import wold.metadata.ClusterMap;
import wold.metadata.ClusterSettings;
import wold.metadata.ControlMessage;
import wold.metadata.MapChange;
import wold.metadata.MapCommand;
import wold.metadata.MapStatus;
import wold.metadata.distribution.ControlContext;
import wold.metadata.distribution.MetadataClient;
import wold.placement.controller.SplitPlanner;
import wold.routing.NodeEntry;
import wold.routing.Topology;
import wold.transaction.protocol.Command;
import wold.transaction.split.SplitMap;

/** Sends and executes the map's commands for splits. */
record SplitCommands(ControlContext context, MetadataClient metadata) implements SplitMap {
    static MapChange.Outcome startSplit(
            ClusterMap map, MapCommand.StartSplit command, IntPredicate canHoldNewGroup, long wallMillis) {
        Topology topology = map.topology();
        int shard = command.shard();
        if (!topology.getRanges().isDataShard(shard)) {
            return new MapChange.Outcome(map, MapStatus.NOT_FOUND);
        }
        // The first election of the child can need every voter.
        if (!Arrays.stream(topology.getReplicas(shard)).allMatch(canHoldNewGroup)
                || !SplitPlanner.canSplit(topology.getRanges(), shard)
                || (command.measuredRange() != null
                        && !command.measuredRange().equals(topology.getRanges().getRange(shard)))) {
            return new MapChange.Outcome(map, MapStatus.LIMIT_EXCEEDED);
        }
        return MapChange.Outcome.accept(map.withTopology(
                command.measuredRange() == null
                        ? SplitPlanner.startSplit(topology, shard, map.getSplitGeneration())
                        : SplitPlanner.startAutomaticSplit(
                                topology, map.settings(), shard, map.getSplitGeneration(), wallMillis)));
    }

    /** The map decides between a leader that abandons a split and another one that is about to hand over its range. */
    static MapChange.Outcome advanceSplit(ClusterMap map, MapCommand.AdvanceSplit command) {
        ShardRanges ranges = map.topology().getRanges();
        if (ranges.findSplit(command.child()) == null || ranges.isAbandoned(command.child())) {
            return new MapChange.Outcome(map, MapStatus.NOT_FOUND);
        }
        return MapChange.Outcome.accept(withSplits(map, SplitPlanner.recordProgress(map.topology(), command)));
    }

    static ClusterMap reopenSplits(ClusterMap map, List<ShardSplit> splits) {
        return splits.isEmpty() ? map : withSplits(map, SplitPlanner.reopenSplits(map.topology(), splits));
    }

    /** A child that {@code topology} publishes joins the stream shard of its parent. */
    private static ClusterMap withSplits(ClusterMap map, Topology topology) {
        int dataShardCount = map.topology().getRanges().getDataShardCount();
        return map.withTopology(topology).withStreams(map.streams().withBoundedLayouts(dataShardCount));
    }

    @Override
    public ShardRanges getRanges() {
        return context.getTopology().getRanges();
    }

    @Override
    public long getVersion() {
        return context.getMap().version();
    }

    @Override
    public boolean isVersion6Active() {
        return context.getMap().versions().isVersion6Active();
    }

    @Override
    public List<Command> listShardCommands(int shard, boolean isEmpty) {
        return ShardCommands.listCommands(context.getMap(), shard, isEmpty);
    }

    @Override
    public void reportProgress(ShardSplit split, Consumer<Boolean> callback) {
        metadata.sendCommand(
                null,
                new MapCommand.AdvanceSplit(split.child(), split.phase(), split.timestamp()),
                result -> callback.accept(result.status() == MapStatus.OK));
    }

    @Override
    public void announceHandover(int child) {
        if (!getRanges().isPublished(child)) {
            var handover = new ControlMessage.Handover(child, getVersion());
            context.getTopology().getNodes().stream()
                    .filter(node -> node.state() != NodeEntry.State.REMOVED)
                    .forEach(node -> context.sendMessage(node.getId(), handover));
        }
    }

    @Override
    public void reportUsage(int shard, HashRange range, long storedBytes, long entriesPerSecond) {
        ClusterSettings settings = context.getMap().settings();
        if (storedBytes >> 20 >= settings.getValue(ClusterSettings.Setting.SPLIT_SIZE_MIB)
                || entriesPerSecond >= settings.getValue(ClusterSettings.Setting.SPLIT_ENTRIES_PER_SECOND)) {
            metadata.sendCommand(null, new MapCommand.StartSplit(shard, range), _ -> {});
        }
    }
}
