package wold.tools.cluster;

import io.soabase.recordbuilder.core.RecordBuilder;
import wold.node.NodeIdentity;
import wold.node.config.Resources;

/**
 * How to create a local cluster. The node with id {@code n} listens on {@code basePort + 2 * (n - 1)} and the next port.
 *
 * @param nodesPerSite {@link #AUTOMATIC} or positive, like {@code loopCount} and {@code memoryMib}, which are per node
 */
@RecordBuilder
public record LocalClusterOptions(
        int nodesPerSite,
        NetworkProfile profile,
        int basePort,
        int loopCount,
        int memoryMib,
        int shardCount,
        int replicaCount,
        boolean tls) {
    /** Derives the value from the cores and the memory that this process may use. */
    public static final int AUTOMATIC = 0;

    public static final LocalClusterOptions DEFAULT = new LocalClusterOptions(
            AUTOMATIC,
            NetworkProfile.STANDARD,
            8000,
            AUTOMATIC,
            AUTOMATIC,
            NodeIdentity.DEFAULT_SHARD_COUNT,
            NodeIdentity.DEFAULT_REPLICA_COUNT,
            false);

    private static final int MIN_CORES_FOR_TWO_NODES = 8;
    /** Six loops saturate before 12 cores do (journal/leader-saturation.md). */
    private static final int MAX_AUTOMATIC_LOOP_COUNT = 8;

    private static final int MAX_AUTOMATIC_SITE_MEMORY_MIB = 16 << 10;

    public LocalClusterOptions withNodesPerSite(int newNodesPerSite) {
        return LocalClusterOptionsBuilder.builder(this)
                .nodesPerSite(newNodesPerSite)
                .build();
    }

    public LocalClusterOptions withProfile(NetworkProfile newProfile) {
        return LocalClusterOptionsBuilder.builder(this).profile(newProfile).build();
    }

    public LocalClusterOptions withBasePort(int newBasePort) {
        return LocalClusterOptionsBuilder.builder(this).basePort(newBasePort).build();
    }

    public LocalClusterOptions withLoopCount(int newLoopCount) {
        return LocalClusterOptionsBuilder.builder(this).loopCount(newLoopCount).build();
    }

    public LocalClusterOptions withMemoryMib(int newMemoryMib) {
        return LocalClusterOptionsBuilder.builder(this).memoryMib(newMemoryMib).build();
    }

    public LocalClusterOptions withShardCount(int newShardCount) {
        return LocalClusterOptionsBuilder.builder(this)
                .shardCount(newShardCount)
                .build();
    }

    public LocalClusterOptions withTls(boolean newTls) {
        return LocalClusterOptionsBuilder.builder(this).tls(newTls).build();
    }

    int computeNodesPerSite() {
        if (nodesPerSite != AUTOMATIC) {
            return nodesPerSite;
        }
        return replicaCount > 3 || Runtime.getRuntime().availableProcessors() >= MIN_CORES_FOR_TWO_NODES ? 2 : 1;
    }

    /** The leader site does about half of the work, and its loops need spare time to drain a backlog. */
    Resources computeResources() {
        int siteNodeCount = computeNodesPerSite();
        int siteCoreCount = Runtime.getRuntime().availableProcessors() * 2 / 3;
        long siteMemoryMib = Math.min(Resources.getMachineMemoryMib() / 6, MAX_AUTOMATIC_SITE_MEMORY_MIB);
        return new Resources(
                loopCount != AUTOMATIC
                        ? loopCount
                        : Math.clamp(siteCoreCount / siteNodeCount, 1, MAX_AUTOMATIC_LOOP_COUNT),
                memoryMib != AUTOMATIC
                        ? memoryMib
                        : Math.clamp(
                                siteMemoryMib / siteNodeCount, Resources.MIN_MEMORY_MIB, Resources.MAX_MEMORY_MIB));
    }
}
