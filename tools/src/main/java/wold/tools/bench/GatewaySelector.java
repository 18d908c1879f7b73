package wold.tools.bench;

import java.net.URI;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import wold.tools.cluster.ClusterFile.Node;

/**
 * Selects the nodes that one generator sends to. Few connections keep requests batched, and the generators of a site,
 * if their indexes are consecutive, use all its gateways equally.
 */
final class GatewaySelector {
    private static final int MAX_NODES_FOR_ALL = 16;
    private static final int MIN_GATEWAY_COUNT = 3;

    private GatewaySelector() {}

    /** A {@code gatewayCount} of 0 selects, in each site, as few nodes as give every gateway a generator. */
    static List<Node> selectGateways(List<Node> nodes, Generator generator, int gatewayCount) {
        Map<String, List<Node>> nodesBySite =
                nodes.stream().collect(Collectors.groupingBy(Node::site, LinkedHashMap::new, Collectors.toList()));
        List<Node> selected = new ArrayList<>();
        for (List<Node> siteNodes : nodesBySite.values()) {
            List<Node> candidates = listCandidates(siteNodes);
            int generatorsPerSite = Math.max(1, generator.count() / nodesBySite.size());
            int defaultCount = candidates.size() <= MAX_NODES_FOR_ALL && generatorsPerSite <= 2
                    ? candidates.size()
                    : Math.max(MIN_GATEWAY_COUNT, Math.ceilDiv(candidates.size(), generatorsPerSite));
            int count = Math.min(candidates.size(), gatewayCount > 0 ? gatewayCount : defaultCount);
            IntStream.range(0, count)
                    .forEach(offset ->
                            selected.add(candidates.get((generator.index() * count + offset) % candidates.size())));
        }
        return selected;
    }

    /** Leaves out gateway-only nodes, whose requests take further hops. Neighbors in the result differ in host. */
    private static List<Node> listCandidates(List<Node> siteNodes) {

        List<List<Node>> hosts = siteNodes.stream()
                .filter(node -> !node.gatewayOnly())
                .collect(Collectors.groupingBy(
                        node -> URI.create(node.endpoint()).getHost(), LinkedHashMap::new, Collectors.toList()))
                .values()
                .stream()
                .toList();
        List<Node> candidates = new ArrayList<>();
        for (int rank = 0; rank < hosts.stream().mapToInt(List::size).max().orElse(0); rank++) {
            for (List<Node> host : hosts) {
                if (rank < host.size()) {
                    candidates.add(host.get(rank));
                }
            }
        }
        return candidates;
    }
}
