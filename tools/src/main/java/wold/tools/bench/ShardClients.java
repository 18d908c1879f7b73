package wold.tools.bench;

import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import wold.item.KeyLayout;
import wold.item.ShardRanges;
import wold.node.admin.OperatorApi;
import wold.node.monitoring.ClusterReport;
import wold.tools.bench.http.BlockingClient;
import wold.tools.bench.http.ClientSettings.Endpoint;

/**
 * One generator's contiguous range of shards, with a client for each that sends to some of its replicas, so that loading
 * and scanning need no relay. If those replicas are unavailable, other nodes receive the requests.
 */
public final class ShardClients implements AutoCloseable {
    /** A client fails over between sites, so each replica is given a site of its own, and the gateways share this one. */
    private static final String GATEWAYS = "gateways";

    /** Leaders move during a long scan or load, after a failover or when a node becomes slow. */
    private static final long PLACEMENT_MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final BlockingClient gatewayClient;
    private final List<String> generatorSites;
    private final Role role;
    private final int shardCount;
    private final ShardRanges ranges;
    private final List<Integer> ownedShards;

    /** The nodes that held the owned shards at the start. */
    private final Map<Integer, ClusterReport.Node> nodeById;

    private final List<String> sites = new ArrayList<>(List.of(GATEWAYS));
    private final Map<Integer, int[]> sitesByShard = new ConcurrentHashMap<>();
    private final AtomicLong placementNanos = new AtomicLong(System.nanoTime());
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
        this.gatewayClient = gatewayClient;
        this.generatorSites = generatorSites;
        this.role = role;
        ClusterReport placement = fetchPlacement();
        shardCount = placement.createRangeTable().getDataShardCount();
        ranges = placement.createRangeTable();
        ownedShards = IntStream.range(
                        generator.index() * shardCount / generator.count(),
                        (generator.index() + 1) * shardCount / generator.count())
                .boxed()
                .collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(ownedShards, new Random(generator.index()));
        Set<Integer> replicaIds = new HashSet<>();
        for (int shard : ownedShards) {
            replicaIds.add(placement.preferredLeaderIds().get(findOwner(shard)));
            replicaIds.addAll(placement.followerIds().get(findOwner(shard)));
        }
        nodeById = placement.nodes().stream()
                .filter(node -> replicaIds.contains(node.id()))
                .collect(Collectors.toMap(ClusterReport.Node::id, node -> node));
        List<Endpoint> endpoints = new ArrayList<>();
        gateways.forEach(gateway -> endpoints.add(new Endpoint(GATEWAYS, gateway.uri())));
        for (ClusterReport.Node node : nodeById.values()) {
            sites.add(node.endpoint());
            endpoints.add(new Endpoint(node.endpoint(), URI.create(node.endpoint())));
        }
        client = createClient.apply(sites, endpoints);
        selectReplicas(placement);
    }

    /** This class numbers equal parts of the hash space, one for each data shard. Returns the shard in which one starts. */
    private int findOwner(int partIndex) {
        return ranges.getShardOfHash((int) KeyLayout.getPartStart(partIndex, shardCount));
    }

    private ClusterReport fetchPlacement() {
        return OperatorApi.MAPPER.treeToValue(gatewayClient.call("DescribeCluster", Map.of()), ClusterReport.class);
    }

    private void selectReplicas(ClusterReport placement) {
        for (int shard : ownedShards) {
            List<Integer> nodeIds = role == Role.LEADER
                    ? List.of(placement.preferredLeaderIds().get(findOwner(shard)))
                    : placement.followerIds().get(findOwner(shard));
            List<ClusterReport.Node> nodes = nodeIds.stream()
                    .filter(nodeById::containsKey)
                    .map(nodeById::get)
                    .toList();
            List<ClusterReport.Node> localNodes = nodes.stream()
                    .filter(node -> generatorSites.contains(node.site()))
                    .toList();
            if (!nodes.isEmpty()) {
                sitesByShard.put(
                        shard,
                        (localNodes.isEmpty() ? nodes : localNodes)
                                .stream()
                                        .mapToInt(node -> sites.indexOf(node.endpoint()))
                                        .toArray());
            }
        }
    }

    /** Returns the number of data shards in the cluster. */
    public int getShardCount() {
        return shardCount;
    }

    /** Returns the shards in shuffled order, because neighbors share a node. */
    public List<Integer> getOwnedShards() {
        return ownedShards;
    }

    /** Returns a client for one request. May block to fetch the placement. */
    public BlockingClient getClient(int ownedShard) {
        long fetchedNanos = placementNanos.get();
        if (System.nanoTime() - fetchedNanos > PLACEMENT_MAX_AGE_NANOS
                && placementNanos.compareAndSet(fetchedNanos, System.nanoTime())) {
            selectReplicas(fetchPlacement());
        }
        return client.withSites(Objects.requireNonNull(sitesByShard.get(ownedShard)));
    }

    @Override
    public void close() {
        client.close();
    }
}
