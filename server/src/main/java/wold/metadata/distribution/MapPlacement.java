package wold.metadata.distribution;

import wold.item.ShardSplit;
import wold.metadata.ClusterMap;
import wold.raft.ShardPlacement;
import wold.routing.NodeEntry;
import wold.routing.Topology;
import wold.runtime.Generations;

/** Answers Raft's placement questions from the node's cached map. */
public final class MapPlacement implements ShardPlacement {
    private final MapCache cache;

    public MapPlacement(MapCache cache) {
        this.cache = cache;
    }

    @Override
    public int[] getInitialVoters(int shard) {
        ShardSplit split = cache.getMap().topology().getRanges().findSplit(shard);
        return split == null
                ? getReplicas(cache.getBootstrapMap().topology(), shard)
                : split.initialVoters().stream().mapToInt(Integer::intValue).toArray();
    }

    @Override
    public long getInitialTerm(int shard) {
        ClusterMap map = cache.getMap();
        if (shard >= map.topology().getGroupCount()) {
            // A recovery has lost its split.
            return Generations.getFirstTerm(Generations.getGeneration(map.version()));
        }
        ShardSplit split = map.topology().getRanges().findSplit(shard);
        return split == null ? 0 : Generations.getFirstTerm(split.generation());
    }

    @Override
    public boolean isCopy(int shard) {
        return cache.wasRefreshed() && cache.getMap().isNewCopy(shard);
    }

    @Override
    public boolean isAbandoned(int shard) {
        return cache.getMap().topology().getRanges().isAbandoned(shard);
    }

    @Override
    public boolean isVersion6Active() {
        return cache.getMap().versions().isVersion6Active();
    }

    @Override
    public int getSite(int nodeId) {
        Topology topology = cache.getMap().topology();
        NodeEntry node = topology.getNode(nodeId);
        return node == null ? UNKNOWN_SITE : topology.getSites().indexOf(node.getSite());
    }

    @Override
    public boolean isRemoved(int nodeId) {
        return cache.getMap().topology().hasState(nodeId, NodeEntry.State.REMOVED);
    }

    @Override
    public long getVersion() {
        return cache.getMap().version();
    }

    @Override
    public int[] getDesiredVoters(int shard) {
        return getReplicas(cache.getMap().topology(), shard);
    }

    @Override
    public int getLeaderRank(int shard, int nodeId) {
        Topology topology = cache.getMap().topology();
        return shard < topology.getGroupCount() ? topology.getCandidateRank(shard, nodeId) : 0;
    }

    /** A running node can learn of a recovery that has lost the split of one of its replicas. */
    private static int[] getReplicas(Topology topology, int shard) {
        return shard < topology.getGroupCount() ? topology.getReplicas(shard) : new int[0];
    }
}
