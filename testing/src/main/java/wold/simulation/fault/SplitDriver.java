package wold.simulation.fault;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import wold.item.ShardRanges;
import wold.metadata.ClusterMap;
import wold.metadata.ClusterSettings;
import wold.metadata.MapCommand;
import wold.simulation.SimulatedCluster;
import wold.simulation.SimulatedLoop;

/** Splits random shards in two of every three seeds, and checks that every split finishes. */
public final class SplitDriver {
    private static final int MAX_SPLIT_COUNT = 6;
    private static final int MAX_AUTOMATIC_SHARD_COUNT = 12;

    private final long seed;

    public SplitDriver(long seed) {
        this.seed = seed;
    }

    public void scheduleSplits(SimulatedCluster cluster, long endNanos) {
        var random = new SplittableRandom(~seed);
        if (seed % 7 == 0) {
            // A site with more nodes than shards, or with large ranges, then causes splits too.
            var settings = new ClusterSettings(
                    Map.of(ClusterSettings.Setting.MAX_SHARDS.getName(), MAX_AUTOMATIC_SHARD_COUNT));
            sendCommand(cluster.listLoops().getFirst(), new MapCommand.UpdateSettings(settings));
        }
        for (int count = seed % 3 == 0 ? 0 : random.nextInt(1, MAX_SPLIT_COUNT + 1); count > 0; count--) {
            cluster.scheduler.scheduleTask(
                    random.nextLong(Math.max(1, endNanos - cluster.scheduler.getNanos())), () -> {
                        List<SimulatedLoop> loops = cluster.listLoops();
                        if (!loops.isEmpty()) {
                            ShardRanges ranges = findNewestRanges(cluster);
                            int shard = random.nextInt(4) == 0
                                    ? ranges.getShardOfHash(0)
                                    : ranges.getShardOfOrdinal(random.nextInt(ranges.getDataShardCount()));
                            cluster.scheduler.recordEvent("fault.SPLIT", shard);
                            startSplit(loops.get(random.nextInt(loops.size())), shard);
                        }
                    });
        }
    }

    public static void startSplit(SimulatedLoop loop, int shard) {
        sendCommand(loop, new MapCommand.StartSplit(shard, null));
    }

    public static void sendCommand(SimulatedLoop loop, MapCommand command) {
        loop.execute(() -> loop.getNodeLoop().getMembership().sendCommand(null, command, _ -> {}));
    }

    public static ShardRanges findNewestRanges(SimulatedCluster cluster) {
        return cluster.listLoops().stream()
                .map(loop -> loop.getNodeLoop().getMembership().getMap())
                .max(Comparator.comparingLong(ClusterMap::version))
                .map(map -> map.topology().getRanges())
                .orElse(cluster.ranges);
    }

    public static void awaitSplits(SimulatedCluster cluster) {
        cluster.scheduler.runUntil(
                SimulatedCluster.LIVENESS_TIMEOUT_NANOS,
                () -> findNewestRanges(cluster).listUnfinishedSplits().isEmpty(),
                () -> "unfinished splits=" + findNewestRanges(cluster).listUnfinishedSplits());
    }
}
