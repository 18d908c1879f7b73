package wold.api;

import wold.tools.cluster.FreePorts;
import wold.tools.cluster.LocalClusterOptions;

/** The local cluster of the tests that start real nodes. */
public final class SmallCluster {
    private SmallCluster() {}

    /** Returns one single-loop node per site, on free ports. */
    public static LocalClusterOptions createOptions() {
        return LocalClusterOptions.DEFAULT
                .withBasePort(FreePorts.findRange(6))
                .withNodesPerSite(1)
                .withShardCount(16)
                .withLoopCount(1)
                .withMemoryMib(1024);
    }
}
