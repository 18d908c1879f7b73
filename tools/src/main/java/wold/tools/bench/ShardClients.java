package wold.tools.bench;

import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import wold.node.monitoring.ClusterReport;
import wold.node.monitoring.OperatorApi;
import wold.tools.bench.http.BlockingClient;
import wold.tools.bench.http.ClientSettings.Endpoint;

/**
 * One generator's contiguous range of shards, with a client for each that sends to some of its replicas, so that loading
 * and scanning need no relay. If those replicas are unavailable, other nodes receive the requests.
 */
public final class ShardClients implements AutoCloseable {
    /** A client fails over between sites, so each replica is given a site of its own, and the gateways share this one. */
    private static final String GATEWAYS = "gateways";

    private final int shardCount;
    private final List<Integer> ownedShards;
    private final Map<Integer, int[]> sitesByShard = new HashMap<>();
    private final BlockingClient client;

    /** The replicas that receive a shard's requests. */
    enum Role {
        LEADER,
        /**
         * They have the CPU to parse writes, which is half of a leader's work otherwise. Those in the generator's sites are
         * preferred.
         */
        FOLLOWERS
    }

    /** {@code createClient} receives the names of the sites and their endpoints. */
    ShardClients(
            BlockingClient gatewayClient,
            List<Endpoint> gateways,
            Generator generator,
            List<String> generatorSites,
            Role role,
            BiFunction<List<String>, List<Endpoint>, BlockingClient> createClient) {
        ClusterReport placement =
                OperatorApi.MAPPER.treeToValue(gatewayClient.call("DescribeCluster", Map.of()), ClusterReport.class);
        shardCount = placement.preferredLeaderIds().size() - 1;
        ownedShards = IntStream.range(
                        generator.index() * shardCount / generator.count(),
                        (generator.index() + 1) * shardCount / generator.count())
                .boxed()
                .collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(ownedShards, new Random(generator.index()));
        Map<Integer, String> urlByNodeId = placement.nodes().stream()
                .collect(Collectors.toMap(ClusterReport.Node::id, ClusterReport.Node::endpoint));
        Set<Integer> localNodeIds = placement.nodes().stream()
                .filter(node -> generatorSites.contains(node.site()))
                .map(ClusterReport.Node::id)
                .collect(Collectors.toSet());
        List<String> sites = new ArrayList<>(List.of(GATEWAYS));
        List<Endpoint> endpoints = new ArrayList<>();
        gateways.forEach(gateway -> endpoints.add(new Endpoint(GATEWAYS, gateway.uri())));
        for (int shard : ownedShards) {
            List<Integer> nodeIds = role == Role.LEADER
                    ? List.of(placement.preferredLeaderIds().get(shard))
                    : selectPreferred(placement.followerIds().get(shard), localNodeIds);
            List<String> urls = nodeIds.stream().map(urlByNodeId::get).toList();
            for (String url : urls) {
                if (!sites.contains(url)) {
                    sites.add(url);
                    endpoints.add(new Endpoint(url, URI.create(url)));
                }
            }
            sitesByShard.put(shard, urls.stream().mapToInt(sites::indexOf).toArray());
        }
        client = createClient.apply(sites, endpoints);
    }

    /** Returns the {@code nodeIds} that are among {@code preferredIds}, or all if there is none. */
    private static List<Integer> selectPreferred(List<Integer> nodeIds, Set<Integer> preferredIds) {
        List<Integer> selectedIds =
                nodeIds.stream().filter(preferredIds::contains).toList();
        return selectedIds.isEmpty() ? nodeIds : selectedIds;
    }

    /** Returns the number of data shards in the cluster. */
    public int getShardCount() {
        return shardCount;
    }

    /** Returns the shards in shuffled order, because neighbors share a node. */
    public List<Integer> getOwnedShards() {
        return ownedShards;
    }

    public BlockingClient getClient(int ownedShard) {
        return client.withSites(Objects.requireNonNull(sitesByShard.get(ownedShard)));
    }

    @Override
    public void close() {
        client.close();
    }
}
