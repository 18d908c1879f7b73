package wold.placement;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.crypto.RecordCipher;
import wold.metadata.AccessKey;
import wold.metadata.ClusterMap;
import wold.metadata.ControlMessage;
import wold.metadata.MapStatus;
import wold.metadata.PlacementSettings;
import wold.metadata.Seed;
import wold.metadata.distribution.MapCache;
import wold.metadata.distribution.MapCommandServer;
import wold.metadata.distribution.MapFiles;
import wold.raft.ReplicaStatus;
import wold.raft.log.Configuration;
import wold.routing.LocalReplicas;
import wold.routing.Member;
import wold.routing.ShardRouter;
import wold.routing.Topologies;
import wold.routing.Topology;
import wold.runtime.FaultInjector;
import wold.runtime.LoopContext;
import wold.runtime.Network;
import wold.runtime.Outbox;
import wold.runtime.PeerStatus;
import wold.runtime.ResourceMeter;
import wold.time.Clock;

/**
 * Real {@link PlacementHost}s over a fake data plane: the first running candidate leads each shard, its configuration
 * is always the desired one, and every message takes one step.
 */
final class ControlPlaneCluster implements Clock {
    static final AccessKey INITIAL_KEY = new AccessKey("initial", "secret", true, true);
    static final long START_WALL_MILLIS = 1_800_000_000_000L;
    private static final long STEP_MILLIS = 20;

    final FakeDatabase database = new FakeDatabase(this::runLater, this::findCommandServer);
    final Map<Integer, FakeDisk> diskByNodeId = new HashMap<>();
    Map<String, Integer> roundTripMillisByPair = Map.of("ab", 40, "ac", 60, "bc", 80);
    PlacementSettings settings = PlacementSettings.DEFAULT;

    boolean isLightlyLoaded = true;

    /** In replicas, each of which stores one byte. */
    final Map<Integer, Long> diskCapacityByNodeId = new HashMap<>();

    final Map<Integer, Long> wallOffsetMillisByNodeId = new HashMap<>();

    long messageCount;
    final Set<Integer> metadataSenderIds = new HashSet<>();

    ClusterMap bootstrapMap;
    private final SortedMap<Integer, FakeNode> runningNodes = new TreeMap<>();
    private List<Runnable> tasks = new ArrayList<>();
    private long nowMillis;

    ControlPlaneCluster(int nodesPerSite, int shardCount) {
        bootstrapMap = ClusterMap.createBootstrap(Topologies.createTopology(nodesPerSite, shardCount, 3), INITIAL_KEY);
        Topologies.createMembers(nodesPerSite).forEach(this::startNode);
    }

    void startNode(Member member, Seed... seeds) {
        runningNodes.put(member.id(), new FakeNode(member, List.of(seeds)));
    }

    void stopNode(int nodeId) {
        runningNodes.remove(nodeId);
    }

    PlacementHost getHost(int nodeId) {
        return runningNodes.get(nodeId).host;
    }

    List<ClusterMap> listMaps() {
        return runningNodes.values().stream().map(node -> node.host.getMap()).toList();
    }

    int countReplicas(int nodeId) {
        Topology topology = getHost(runningNodes.firstKey()).getMap().topology();
        return (int) IntStream.range(0, topology.getGroupCount())
                .filter(shard -> topology.getCandidateRank(shard, nodeId) < Topology.SITE_COUNT)
                .count();
    }

    void runFor(long millis) {
        long endMillis = nowMillis + millis;
        runUntil(millis, () -> nowMillis >= endMillis);
    }

    void runUntil(long timeoutMillis, BooleanSupplier condition) {
        for (long deadlineMillis = nowMillis + timeoutMillis; !condition.getAsBoolean(); ) {
            if (nowMillis >= deadlineMillis) {
                throw new AssertionError("the condition does not hold after timeoutMillis=" + timeoutMillis);
            }
            nowMillis += STEP_MILLIS;
            List<Runnable> dueTasks = tasks;
            tasks = new ArrayList<>();
            dueTasks.forEach(Runnable::run);
            runningNodes.values().forEach(node -> node.host.tick());
        }
    }

    MapStatus awaitStatus(Consumer<Consumer<MapStatus>> call) {
        List<MapStatus> statuses = new ArrayList<>();
        call.accept(statuses::add);
        runUntil(20_000, () -> !statuses.isEmpty());
        return statuses.getFirst();
    }

    @Override
    public long getNanos() {
        return MILLISECONDS.toNanos(nowMillis);
    }

    @Override
    public long getWallMillis() {
        return START_WALL_MILLIS + nowMillis;
    }

    private MapCommandServer findCommandServer() {
        return runningNodes.values().stream()
                .filter(node ->
                        node.getLeaderStatus(node.host.getMap().topology().getMetadataShard()) != null)
                .map(node -> node.host.getCommandServer())
                .findFirst()
                .orElse(null);
    }

    private void runLater(Runnable task) {
        tasks.add(task);
    }

    private final class FakeNode implements Outbox, Network, LocalReplicas, PeerStatus, ResourceMeter {
        private final Member self;
        private final PlacementHost host;

        FakeNode(Member self, List<Seed> seeds) {
            this.self = self;
            Clock clock = new Clock() {
                @Override
                public long getNanos() {
                    return ControlPlaneCluster.this.getNanos();
                }

                @Override
                public long getWallMillis() {
                    return ControlPlaneCluster.this.getWallMillis()
                            + wallOffsetMillisByNodeId.getOrDefault(self.id(), 0L);
                }
            };
            var loop = new LoopContext(
                    self.id(),
                    0,
                    1,
                    clock,
                    new SplittableRandom(self.id()),
                    ControlPlaneCluster.this::runLater,
                    FaultInjector.NONE);
            var files = new MapFiles(
                    diskByNodeId.computeIfAbsent(self.id(), _ -> new FakeDisk()),
                    RecordCipher.createPlaintextCipher(),
                    Runnable::run);
            var cache = new MapCache(bootstrapMap, seeds, files, this);
            var router = new ShardRouter(
                    self, cache.getMap().topology(), clock, this::isSuspected, this::getRoundTripNanos, this);
            var collaborators = new PlacementHost.Collaborators(
                    this,
                    this,
                    router,
                    database,
                    this::getLeaderStatus,
                    () -> database.isClusterTimeSynchronized,
                    () -> false,
                    () -> isLightlyLoaded);
            host = new PlacementHost(self, seeds, loop, cache, collaborators, settings);
            host.setResourceMeter(this);
        }

        @Override
        public ThreadTimes readThreadTimes() {
            return new ThreadTimes(0, 0);
        }

        @Override
        public DiskUsage getDiskUsage() {
            Long capacity = diskCapacityByNodeId.get(self.id());
            int replicaCount = countReplicas(self.id());
            return new DiskUsage(replicaCount, capacity == null ? Integer.MAX_VALUE : capacity - replicaCount);
        }

        private ReplicaStatus getLeaderStatus(int shard) {
            if (getLeaderId(shard) != self.id()) {
                return null;
            }
            int[] voterIds = host.getMap().topology().getReplicas(shard);
            var configuration =
                    new Configuration(1, 1, Arrays.stream(voterIds).boxed().toList(), List.of());
            var role = ReplicaStatus.Role.LEADER;
            var reason = ReplicaStatus.WaitReason.NONE;
            return new ReplicaStatus(
                    shard, role, 1, self.id(), true, false, false, configuration, true, 1, 1, 1, 0, reason, 0, false);
        }

        @Override
        public int getLeaderId(int shard) {
            for (int nodeId : host.getMap().topology().getCandidates(shard)) {
                if (!isSuspected(nodeId)) {
                    return nodeId;
                }
            }
            return NO_NODE;
        }

        @Override
        public boolean hasReplica(int shard) {
            return true;
        }

        @Override
        public ByteWriter beginMessage(int nodeId, int address, int type) {
            ByteWriter writer = new ByteWriter(32);
            messageCount++;
            if (type == ControlMessage.COLLECTED_HEARTBEATS) {
                metadataSenderIds.add(self.id());
            }
            runLater(() -> {
                if (!isSuspected(nodeId)) {
                    getHost(nodeId).handleMessage(self.id(), address, type, new ByteReader(writer.toByteArray()));
                }
            });
            return writer;
        }

        @Override
        public void endMessage() {}

        @Override
        public void sendFrame(int pool, int nodeId, byte[] array, int length) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void registerPeer(int nodeId, String address) {}

        @Override
        public List<WallReading> getWallReadings() {
            long offsetMillis = getWallMillis() - getNanos() / 1_000_000;
            return runningNodes.keySet().stream()
                    .filter(nodeId -> nodeId != self.id())
                    .map(nodeId -> new WallReading(
                            nodeId, getNanos(), offsetMillis + wallOffsetMillisByNodeId.getOrDefault(nodeId, 0L)))
                    .toList();
        }

        @Override
        public boolean isSuspected(int nodeId) {
            return !runningNodes.containsKey(nodeId);
        }

        @Override
        public long getIncarnation(int nodeId) {
            return 1;
        }

        @Override
        public long getRoundTripNanos(int nodeId) {
            Topology topology = host.getMap().topology();
            String site = topology.getNode(nodeId).getSite();
            String pair = site.compareTo(self.site()) < 0 ? site + self.site() : self.site() + site;
            return MILLISECONDS.toNanos(roundTripMillisByPair.get(pair));
        }
    }
}
