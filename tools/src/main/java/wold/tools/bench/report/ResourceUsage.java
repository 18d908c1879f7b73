package wold.tools.bench.report;

import java.util.Map;
import java.util.TreeMap;

/**
 * What a set of nodes, and the generators that sampled them, consumed in a period.
 *
 * @param residentBytes the sum of each node's highest sample
 * @param sampledNodeCount the nodes that were sampled at least twice; the others add nothing to the CPU time
 */
public record ResourceUsage(
        Map<String, Double> cpuSecondsBySite, long residentBytes, int sampledNodeCount, double generatorCpuSeconds) {

    public double sumCpuSeconds() {
        return cpuSecondsBySite.values().stream()
                .mapToDouble(Double::doubleValue)
                .sum();
    }

    ResourceUsage add(ResourceUsage other) {
        Map<String, Double> sums = new TreeMap<>(cpuSecondsBySite);
        other.cpuSecondsBySite.forEach((site, seconds) -> sums.merge(site, seconds, Double::sum));
        return new ResourceUsage(
                sums,
                residentBytes + other.residentBytes,
                sampledNodeCount + other.sampledNodeCount,
                generatorCpuSeconds + other.generatorCpuSeconds);
    }
}
