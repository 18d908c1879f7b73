package wold.tools.bench;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import wold.tools.bench.NodeSampler.Sample;
import wold.tools.bench.report.ResourceUsage;
import wold.tools.cluster.ClusterFile;

/** Accumulates the CPU time of one generator's share of the nodes over periodic samples, across their restarts. */
public final class ResourceMonitor {
    /** Beyond this the scrapes would disturb the run, and scripts/sample-host measures the nodes instead. */
    private static final int MAX_SAMPLED_NODES = 128;

    private final ClusterWatcher watcher;
    private final Generator generator;
    private final NodeSampler sampler;
    private final Map<String, NodeUsage> usageByNode = new ConcurrentHashMap<>();
    private double generatorStartSeconds;

    private record NodeUsage(String site, Sample last, double cpuSeconds, long peakResidentBytes, int sampleCount) {
        NodeUsage add(NodeUsage next) {
            double deltaSeconds = next.last.cpuSeconds() - last.cpuSeconds();
            // A lower reading comes from a restarted process, all of whose time is new.
            double addedSeconds = deltaSeconds < 0 ? next.last.cpuSeconds() : deltaSeconds;
            return new NodeUsage(
                    site,
                    next.last,
                    cpuSeconds + addedSeconds,
                    Math.max(peakResidentBytes, next.peakResidentBytes),
                    sampleCount + 1);
        }
    }

    ResourceMonitor(ClusterWatcher watcher, Generator generator, NodeSampler sampler) {
        this.watcher = watcher;
        this.generator = generator;
        this.sampler = sampler;
    }

    /** Discards earlier samples and takes the first of a new period. */
    public void startPeriod() {
        usageByNode.clear();
        generatorStartSeconds = getOwnCpuSeconds();
        takeSample();
    }

    public void takeSample() {
        List<ClusterFile.Node> nodes = watcher.getCluster().nodes();
        if (nodes.size() > MAX_SAMPLED_NODES) {
            return;
        }
        int ownedCount = (int) generator.countOwned(nodes.size());
        Parallel.runTasks(ownedCount, ownedCount, ordinal -> {
            ClusterFile.Node node = nodes.get((int) generator.getOwnedIndex(ordinal));
            sampler.sampleNode(node)
                    .ifPresent(sample -> usageByNode.merge(
                            node.name(),
                            new NodeUsage(node.site(), sample, 0, sample.residentBytes(), 1),
                            NodeUsage::add));
        });
    }

    /** Returns the usage from {@link #startPeriod} to the latest sample. */
    public ResourceUsage getUsage() {
        Map<String, Double> cpuSecondsBySite = new TreeMap<>();
        long residentBytes = 0;
        int sampledNodeCount = 0;
        for (NodeUsage usage : usageByNode.values()) {
            cpuSecondsBySite.merge(usage.site(), usage.cpuSeconds(), Double::sum);
            residentBytes += usage.peakResidentBytes();
            sampledNodeCount += usage.sampleCount() > 1 ? 1 : 0;
        }
        return new ResourceUsage(
                cpuSecondsBySite, residentBytes, sampledNodeCount, getOwnCpuSeconds() - generatorStartSeconds);
    }

    private static double getOwnCpuSeconds() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos() / 1e9;
    }
}
