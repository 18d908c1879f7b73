package wold.node;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import wold.item.ShardRanges;
import wold.item.ShardSplit;
import wold.load.AdmissionLevel;
import wold.metadata.ClusterMap;
import wold.metadata.MapCommand;
import wold.metadata.MapStatus;
import wold.metadata.distribution.MapCache;
import wold.metadata.distribution.MapFiles;
import wold.node.recovery.AttemptQuery;
import wold.node.recovery.ReplicaInventory;
import wold.node.recovery.ReplicaRange;
import wold.node.recovery.RowCopy;
import wold.node.recovery.ShardReset;
import wold.node.recovery.StoredMaps;
import wold.raft.ReplicaStatus;
import wold.raft.recovery.ResetOrder;
import wold.raft.recovery.ResetResult;
import wold.raft.recovery.RollbackDetector;
import wold.runtime.Disk;
import wold.runtime.GrowingLongArray;
import wold.runtime.LoopContext;
import wold.runtime.PeerStatus;
import wold.storage.KeyRotation;
import wold.storage.NodeStorage;
import wold.storage.StorageStatistics;
import wold.time.Clock;
import wold.transaction.loop.Watermarks;
import wold.transaction.replica.AttemptRecords;
import wold.transaction.support.RequestMemory;
import wold.transport.Transport;

/**
 * One node without its threads, sockets and files: the production process and the simulator both drive this class. A
 * driver constructs it, passes inbound frames to {@link #getTransport}, and runs each {@link NodeLoop}.
 */
public final class Node implements AutoCloseable {
    private final NodeIdentity identity;
    private final Transport transport;
    private final NodeStorage storage;
    private final MapCache cache;
    private final Clock clock;
    private final long startNanos;
    private final GrowingLongArray leaderIdByShard = new GrowingLongArray();
    private final List<NodeLoop> loops = new ArrayList<>();

    /** Opens the storage, which blocks. No loop may run a task before its {@link NodeLoop#start}. */
    public Node(NodeIdentity identity, NodeSettings settings, NodeEnvironment environment) {
        this.identity = identity;
        ClusterMap bootstrapMap = identity.createBootstrapMap();
        transport = new Transport(environment.loops(), environment.network(), settings.transport());
        String clusterId = HexFormat.of().toHexDigits(bootstrapMap.clusterId());
        storage = NodeStorage.open(environment.storage(), settings.storage(), clusterId, environment.loops());
        MapFiles files = new MapFiles(
                environment.storage().disk(),
                storage.getCipher(),
                environment.storage().maintenanceExecutor());
        cache = new MapCache(bootstrapMap, identity.seeds(), files, environment.network());
        // The operator of a new node needs its status most when it reaches no peer.
        if (IntStream.range(0, getRanges().getGroupCount())
                .allMatch(shard -> environment.witness().getPosition(shard).index() == 0)) {
            cache.confirmBootstrapMap();
        }

        var memory = new RequestMemory(settings.transaction().maxRequestBytes());
        var watermarks = new Watermarks();
        LoopContext firstLoop = environment.loops().getFirst();
        clock = firstLoop.clock();
        startNanos = clock.getNanos();
        var rollbackDetector =
                new RollbackDetector(firstLoop.clock(), firstLoop.random().nextLong());
        var admissionLevel = new AdmissionLevel(environment.loops().size());
        for (LoopContext context : environment.loops()) {
            loops.add(new NodeLoop(
                    identity,
                    settings,
                    context,
                    transport,
                    storage,
                    environment.witness(),
                    rollbackDetector,
                    cache,
                    leaderIdByShard,
                    admissionLevel,
                    watermarks,
                    memory));
        }
    }

    public NodeLoop getLoop(int loopIndex) {
        return loops.get(loopIndex);
    }

    /** Any thread but a loop may use it. */
    public Disk getDisk() {
        return storage.getDisk();
    }

    public KeyRotation getKeyRotation() {
        return storage.getKeyRotation();
    }

    /** Is constant for the life of the process, so any thread may call it. */
    public long getDiskIdentity() {
        return storage.getLoopStorage(0).getDiskIdentity();
    }

    /** Returns the receiver of inbound frames. */
    public Transport getTransport() {
        return transport;
    }

    /** Any thread may call it. */
    public StorageStatistics getStorageStatistics() {
        return storage.getStatistics();
    }

    /** Returns the cached map. Any thread may call it. */
    public ClusterMap getMap() {
        return cache.getMap();
    }

    /** Returns whether this node leads a data shard. Any thread may call it. */
    public boolean hasLeaders() {
        return getRanges()
                .streamDataShards()
                .anyMatch(shard ->
                        leaderIdByShard.getValue(shard) == identity.self().id());
    }

    /** Visits each loop in turn. Any thread may call it; {@code callback} runs on the last loop. */
    public void collectStatus(Consumer<NodeStatus> callback) {
        collectStatus(new ArrayList<>(), new ArrayList<>(), callback);
    }

    /** Any thread may call it. */
    public long getUptimeMillis() {
        return TimeUnit.NANOSECONDS.toMillis(clock.getNanos() - startNanos);
    }

    /**
     * Passes each order to its shard's loop; see {@code RaftHost#resetShard}. Orders of data shards are pending until the
     * metadata group has confirmed the requester's key. Any thread may call it. The result has an entry for each order, whose
     * key is the shard, or fails with an {@link IllegalArgumentException} if an order is invalid.
     */
    public CompletableFuture<List<Map.Entry<Integer, ResetResult>>> resetShards(
            List<ResetOrder> orders, ShardReset reset) {
        boolean hasDataOrder =
                orders.stream().anyMatch(order -> order.shard() != getRanges().getMetadataShard());
        CompletableFuture<MapStatus> refresh = hasDataOrder
                ? reopenSplitsAndRefresh(reset.mapReset().reopenedSplits())
                : CompletableFuture.completedFuture(MapStatus.OK);
        CompletableFuture<ClusterMap> baseMap = hasDataOrder ? refresh.thenApply(_ -> getMap()) : readSurvivingMap();
        return baseMap.thenCompose(map -> {
                    boolean hasMap = refresh.resultNow() == MapStatus.OK
                            && map.version() >= reset.mapReset().minVersion();
                    if (hasMap) {
                        reset.checkNodes(orders, map);
                    }
                    return queryLoops(loop -> orders.stream()
                            .filter(order -> loop.ownsShard(order.shard()))
                            .map(order -> Map.entry(
                                    order.shard(),
                                    hasMap && getMap().version() <= map.version()
                                            ? reset.applyOrder(
                                                    loop.getRaft(),
                                                    order,
                                                    map,
                                                    loop.getDatabase().getClusterMillis())
                                            : ResetResult.PENDING))
                            .toList());
                })
                .thenApply(results -> results.stream().flatMap(List::stream).toList());
    }

    /**
     * Reopens the splits of {@code reset}, and then advances {@code copies}, whose donors are on this node. Any thread may call it. The
     * result is empty once all have ended, and otherwise has entries as that of {@link #resetShards}.
     */
    public CompletableFuture<List<Map.Entry<Integer, ResetResult>>> copyRows(List<RowCopy> copies, ShardReset reset) {
        return reopenSplitsAndRefresh(reset.mapReset().reopenedSplits()).thenCompose(status -> {
            ClusterMap map = getMap();
            if (status != MapStatus.OK || reset.isKeyRevoked(map)) {
                return CompletableFuture.completedFuture(List.of(Map.entry(
                        getRanges().getMetadataShard(),
                        status == MapStatus.OK ? ResetResult.KEY_REVOKED : ResetResult.PENDING)));
            }
            return queryLoops(loop -> RowCopy.pollCopies(copies, loop, map))
                    .thenApply(results -> results.stream().flatMap(List::stream).toList());
        });
    }

    private CompletableFuture<MapStatus> reopenSplitsAndRefresh(List<ShardSplit> splits) {
        var result = new CompletableFuture<MapStatus>();
        NodeLoop loop = loops.getFirst();
        loop.getContext().executor().execute(() -> {
            if (splits.isEmpty()) {
                loop.getCatalog().refresh(result::complete);
            } else {
                loop.getMembership().sendCommand(null, new MapCommand.ReopenSplits(splits), result::complete);
            }
        });
        return result;
    }

    /** Returns the map from which a reset of the metadata group on this node would start. Any thread may call it. */
    public CompletableFuture<ClusterMap> readSurvivingMap() {
        NodeLoop owner = loops.stream()
                .filter(loop -> loop.ownsShard(getRanges().getMetadataShard()))
                .findFirst()
                .orElseThrow();
        return CompletableFuture.completedFuture(owner)
                .thenComposeAsync(
                        loop -> StoredMaps.readNewestMap(loop, cache),
                        owner.getContext().executor());
    }

    /** Any thread may call it. */
    public CompletableFuture<ReplicaInventory> createInventory() {
        return readSurvivingMap()
                .thenCompose(map -> queryLoops(ReplicaRange::readRanges)
                        .thenCompose(lists ->
                                joinResults(lists.stream().flatMap(List::stream).toList()))
                        .thenCompose(ranges -> {
                            var result = new CompletableFuture<NodeStatus>();
                            collectStatus(result::complete);
                            return result.thenApply(status -> ReplicaInventory.createFrom(
                                    status,
                                    map,
                                    ranges,
                                    getUptimeMillis(),
                                    getKeyRotation().hasQuarantinedState()));
                        }));
    }

    /**
     * Calls {@code RaftHost#bootstrapShards} on each loop. The metadata group is bootstrapped last, so that no table exists while a
     * data shard depends on every founder. Any thread may call it. The result is the number of replicas for which
     * the call must be repeated.
     */
    public CompletableFuture<Integer> bootstrapShards(boolean includesMetadata) {
        // A stored map proves that the bootstrap is complete.
        boolean isNew = getMap().version() == 0;
        IntPredicate isIncluded =
                shard -> isNew && (includesMetadata || getRanges().isDataShard(shard));
        return queryLoops(loop -> loop.getRaft().bootstrapShards(isIncluded))
                .thenApply(counts -> counts.stream().mapToInt(Integer::intValue).sum());
    }

    /** Any thread may call it. Throws {@link IllegalArgumentException} unless {@code query} names only data shards and children of splits. */
    public CompletableFuture<List<AttemptRecords>> scanAttempts(
            AttemptQuery query, Function<byte[], String> formatKey) {
        for (int shard : query.shards()) {
            if (shard < 0
                    || shard >= getRanges().getGroupCount()
                    || shard == getRanges().getMetadataShard()) {
                throw new IllegalArgumentException("shard=" + shard + " is not a data shard");
            }
        }
        return queryLoops(loop -> query.scanReplicas(loop, formatKey))
                .thenApply(results -> results.stream().flatMap(List::stream).toList());
    }

    /** Closes the storage, after the loops have stopped. */
    @Override
    public void close() {
        storage.close();
    }

    private ShardRanges getRanges() {
        return getMap().topology().getRanges();
    }

    /** Runs {@code query} on each loop. Any thread may call it. */
    public <T> CompletableFuture<List<T>> queryLoops(Function<NodeLoop, T> query) {
        List<CompletableFuture<T>> results = new ArrayList<>();
        for (NodeLoop loop : loops) {
            var result = new CompletableFuture<T>();
            loop.getContext().executor().execute(() -> result.complete(query.apply(loop)));
            results.add(result);
        }
        return joinResults(results);
    }

    private static <T> CompletableFuture<List<T>> joinResults(List<CompletableFuture<T>> results) {
        return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
                .thenApply(
                        _ -> results.stream().map(CompletableFuture::resultNow).toList());
    }

    private void collectStatus(
            List<ReplicaStatus> replicas, List<NodeStatus.Loop> loopStatuses, Consumer<NodeStatus> callback) {
        if (loopStatuses.size() == loops.size()) {
            replicas.sort(Comparator.comparingInt(ReplicaStatus::shard));
            callback.accept(new NodeStatus(
                    identity.self(), getMap(), replicas, listPeers(replicas), loopStatuses, storage.getStatistics()));
            return;
        }
        NodeLoop loop = loops.get(loopStatuses.size());
        loop.getContext().executor().execute(() -> {
            replicas.addAll(loop.getRaft().listStatuses());
            loopStatuses.add(loop.getStatus());
            collectStatus(replicas, loopStatuses, callback);
        });
    }

    private List<NodeStatus.Peer> listPeers(List<ReplicaStatus> replicas) {
        PeerStatus peers = transport.getPeerStatus();
        return replicas.stream()
                .flatMap(replica -> replica.configuration().getMembers().stream())
                .filter(nodeId -> nodeId != identity.self().id())
                .distinct()
                .sorted()
                .map(nodeId -> new NodeStatus.Peer(nodeId, peers.isSuspected(nodeId), peers.getRoundTripNanos(nodeId)))
                .toList();
    }
}
