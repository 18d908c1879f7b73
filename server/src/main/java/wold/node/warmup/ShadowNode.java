package wold.node.warmup;

import java.lang.foreign.Arena;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import wold.crypto.MasterKey;
import wold.gateway.api.Api;
import wold.gateway.api.ArnScope;
import wold.load.AdmissionPolicy;
import wold.node.LoopContexts;
import wold.node.Node;
import wold.node.NodeEnvironment;
import wold.node.NodeIdentity;
import wold.node.NodeLoop;
import wold.raft.log.CommitWitness;
import wold.runtime.LoopContext;
import wold.runtime.Network;
import wold.storage.environment.EncryptionSettings;
import wold.storage.environment.StorageEnvironment;
import wold.storage.file.AnonymousMemory;

/** One incarnation of a node of the {@link ShadowCluster}: the production classes, driven by the calling thread. */
final class ShadowNode implements Network, AutoCloseable {
    static final int LOOP_COUNT = 2;

    private record Loop(NodeLoop components, ArrayDeque<Runnable> tasks, Api api) {}

    final NodeIdentity identity;
    final MemoryDisk disk;
    final Node node;
    boolean isIsolated;
    boolean isPaused;
    private boolean isBootstrapped;

    private final ShadowCluster cluster;
    private final List<Loop> loops = new ArrayList<>();
    private final ArrayDeque<Runnable> storageTasks = new ArrayDeque<>();

    @SuppressWarnings("MustBeClosedChecker") // The storage's shutdown closes the arena.
    ShadowNode(ShadowCluster cluster, NodeIdentity identity, MemoryDisk disk) {
        this.cluster = cluster;
        this.identity = identity;
        this.disk = disk;
        List<ArrayDeque<Runnable>> queues = new ArrayList<>();
        List<LoopContext> contexts = new ArrayList<>();
        for (int i = 0; i < LOOP_COUNT; i++) {
            queues.add(new ArrayDeque<>());
            contexts.add(LoopContexts.createContext(
                    identity.self().id(), i, LOOP_COUNT, cluster, cluster.random.nextLong(), queues.get(i)::add));
        }
        // The same kind of memory as in production, because compiled code depends on the class of a segment.
        Arena arena = Arena.ofShared();
        var storage = new StorageEnvironment(
                disk,
                disk,
                new EncryptionSettings(
                        List.of(MasterKey.generateKey(
                                new SplittableRandom(identity.self().id()))),
                        cluster.random,
                        Long.MAX_VALUE),
                byteCount -> AnonymousMemory.allocate(arena, byteCount),
                _ -> {},
                _ -> {},
                storageTasks::add,
                storageTasks::add,
                storageTasks::add,
                storageTasks::add,
                arena::close);
        node = new Node(
                identity,
                ShadowCluster.SETTINGS,
                new NodeEnvironment(
                        contexts,
                        this,
                        storage,
                        new CommitWitness(identity.initialRanges().getGroupCount())));
        for (int i = 0; i < LOOP_COUNT; i++) {
            NodeLoop loop = node.getLoop(i);
            var api = new Api(
                    loop.getContext(),
                    loop.getDatabase(),
                    loop.getCatalog(),
                    new ArnScope("shadow", ArnScope.DEFAULT_ACCOUNT_ID));
            loops.add(new Loop(loop, queues.get(i), api));
            loop.start();
        }
    }

    Api getApi(int loopIndex) {
        return loops.get(loopIndex).api;
    }

    AdmissionPolicy getPolicy(int loopIndex) {
        return loops.get(loopIndex).components.getLoadControl().getPolicy();
    }

    /** Adds {@code count} to the unfinished writes of the first loop, which closes or reopens its admission window. */
    void addUnfinishedWrites(int count) {
        loops.getFirst().components.getLoadControl().getQueue().addUnfinished(count);
        loops.getFirst().components.getLoadControl().getQueue().exhaustBurstCredit();
    }

    void resetLeaderBackoff() {
        loops.forEach(loop -> loop.components.getRaft().resetLeaderBackoff());
    }

    void beginShutdown() {
        loops.forEach(loop -> loop.components.getRaft().beginShutdown());
    }

    int countLeaders() {
        return loops.stream()
                .mapToInt(loop -> loop.components.getRaft().getLeaderCount())
                .sum();
    }

    long countElections() {
        return loops.stream()
                .mapToLong(loop -> loop.components.getRaft().getStatistics().electionCount())
                .sum();
    }

    /** Runs the storage's tasks, and one iteration of each loop. A tick reports {@code lagNanos}. */
    void runIteration(boolean isTickDue, long lagNanos) {
        if (isPaused) {
            return;
        }
        runTasks(storageTasks);
        if (isTickDue && !isBootstrapped) {
            isBootstrapped = loops.stream()
                            .mapToInt(loop -> loop.components.getRaft().bootstrapShards(_ -> true))
                            .sum()
                    == 0;
        }
        for (Loop loop : loops) {
            runTasks(loop.tasks);
            if (isTickDue) {
                loop.components.tick(lagNanos);
                if (lagNanos > 0) {
                    loop.components.getLoadControl().getQueue().exhaustBudget();
                }
            }
            loop.components.flush();
        }
    }

    @Override
    public void sendFrame(int pool, int nodeId, byte[] array, int length) {
        cluster.sendFrame(this, nodeId, array, length);
    }

    /** The cluster delivers by node id, so no address is ever resolved or dialed. */
    @Override
    public void registerPeer(int nodeId, String address) {}

    @Override
    public void close() {
        node.close();
    }

    private static void runTasks(ArrayDeque<Runnable> tasks) {
        for (int remaining = tasks.size(); remaining > 0; remaining--) {
            tasks.remove().run();
        }
    }
}
