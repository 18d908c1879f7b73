package wold.tools.bench;

import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import wold.node.monitoring.ClusterReport;
import wold.node.monitoring.OperatorApi;
import wold.tools.bench.http.BlockingClient;
import wold.tools.bench.http.ClientSettings.Endpoint;

/**
 * One generator's contiguous range of shards, with a client for each that sends to its preferred leader. Loading and
 * scanning then need no message between nodes besides replication. If a leader is unavailable, other nodes stand in.
 */
public final class ShardClients implements AutoCloseable {
    /** A client fails over between sites, so each leader is given a site of its own, and the gateways share this one. */
    private static final String GATEWAYS = "gateways";

    private final int shardCount;
    private final List<Integer> ownedShards;
    private final Map<Integer, Integer> siteByShard = new HashMap<>();
    private final BlockingClient client;

    /** {@code createClient} receives the names of the sites and their endpoints. */
    ShardClients(
            BlockingClient gatewayClient,
            List<Endpoint> gateways,
            Generator generator,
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
        List<String> sites = new ArrayList<>(List.of(GATEWAYS));
        List<Endpoint> endpoints = new ArrayList<>();
        gateways.forEach(gateway -> endpoints.add(new Endpoint(GATEWAYS, gateway.uri())));
        for (int shard : ownedShards) {
            String url = Objects.requireNonNull(
                    urlByNodeId.get(placement.preferredLeaderIds().get(shard)));
            if (!sites.contains(url)) {
                sites.add(url);
                endpoints.add(new Endpoint(url, URI.create(url)));
            }
            siteByShard.put(shard, sites.indexOf(url));
        }
        client = createClient.apply(sites, endpoints);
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
        return client.withSite(Objects.requireNonNull(siteByShard.get(ownedShard)));
    }

    @Override
    public void close() {
        client.close();
    }
}
