package wold.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import wold.metadata.AccessKey;
import wold.node.process.SystemClock;
import wold.raft.log.CommitWitness;
import wold.routing.Member;
import wold.routing.Topologies;
import wold.runtime.FaultInjector;
import wold.runtime.LoopContext;
import wold.runtime.Network;
import wold.storage.FileStorage;
import wold.storage.environment.EncryptionSettings;
import wold.time.Clock;

/** Nodes with real storage and threads, whose network is a method call. */
final class InProcessCluster implements AutoCloseable {
    static final int SHARD_COUNT = 31;
    private static final int LOOP_COUNT = 2;
    private static final long TIMEOUT_SECONDS = 60;
    private static final NodeSettings SETTINGS = new NodeSettings(
            NodeSettings.DEFAULT.transport(),
            NodeSettings.DEFAULT.forwarding(),
            NodeSettings.DEFAULT.storage().withMemoryBytes(16 << 20),
            NodeSettings.DEFAULT.raft(),
            NodeSettings.DEFAULT.transaction(),
            NodeSettings.DEFAULT.placement().withReplacementDelayNanos(SECONDS.toNanos(1)));

    private final Path directory;
    private final Map<Integer, RunningNode> runningNodes = new ConcurrentHashMap<>();
    private final CompletableFuture<Object> failure = new CompletableFuture<>();
    private final Clock clock = new SystemClock();

    InProcessCluster(Path directory) {
        this.directory = directory;
        Topologies.createMembers(1).forEach(this::startNode);
        for (boolean includesMetadata : List.of(false, true)) {
            waitUntil(() -> runningNodes.values().stream()
                            .mapToInt(running -> running.node
                                    .bootstrapShards(includesMetadata)
                                    .orTimeout(TIMEOUT_SECONDS, SECONDS)
                                    .join())
                            .sum()
                    == 0);
        }
    }

    void startNode(Member member) {
        runningNodes.put(member.id(), new RunningNode(member));
    }

    void stopNode(int nodeId) {
        runningNodes.remove(nodeId).stop();
    }

    NodeStatus getStatus(int nodeId) {
        return awaitAnswer(
                nodeId, (_, callback) -> runningNodes.get(nodeId).node.collectStatus(callback));
    }

    <T> T awaitAnswer(int nodeId, BiConsumer<NodeLoop, Consumer<T>> call) {
        NodeLoop loop = runningNodes.get(nodeId).node.getLoop(0);
        CompletableFuture<T> answer = new CompletableFuture<>();
        loop.getContext().executor().execute(() -> call.accept(loop, answer::complete));
        CompletableFuture.anyOf(failure, answer)
                .orTimeout(TIMEOUT_SECONDS, SECONDS)
                .join();
        return answer.join();
    }

    void waitUntil(BooleanSupplier condition) {
        long deadlineNanos = clock.getNanos() + SECONDS.toNanos(TIMEOUT_SECONDS);
        while (!condition.getAsBoolean()) {
            if (clock.getNanos() > deadlineNanos) {
                throw new AssertionError("timeout; replicas="
                        + runningNodes.keySet().stream()
                                .map(nodeId -> nodeId + ": " + getStatus(nodeId).replicas())
                                .toList());
            }
            LockSupport.parkNanos(MILLISECONDS.toNanos(20));
        }
    }

    @Override
    public void close() {
        List.copyOf(runningNodes.keySet()).forEach(this::stopNode);
        failure.getNow(null);
    }

    private final class RunningNode implements Network {
        private final int nodeId;
        private final Node node;
        private final List<ScheduledThreadPoolExecutor> threads = new ArrayList<>();

        @SuppressWarnings("FutureReturnValueIgnored") // The scheduled task only posts another task.
        RunningNode(Member member) {
            nodeId = member.id();
            List<LoopContext> contexts = new ArrayList<>();
            for (int index = 0; index < LOOP_COUNT; index++) {
                threads.add(new ScheduledThreadPoolExecutor(1, new ThreadPoolExecutor.DiscardPolicy()));
                contexts.add(new LoopContext(
                        nodeId,
                        index,
                        LOOP_COUNT,
                        clock,
                        new SplittableRandom(),
                        createExecutor(index),
                        FaultInjector.NONE));
            }
            var key = new AccessKey("key", "secret", true, true);
            var identity = new NodeIdentity(member, Topologies.createMembers(1), List.of(), SHARD_COUNT, 3, key);
            var storage = FileStorage.createEnvironment(
                    directory.resolve(member.name()),
                    directory.resolve(member.name() + ".marker"),
                    EncryptionSettings.PLAINTEXT,
                    executor -> executor,
                    (_, cause) -> failure.completeExceptionally(cause));
            node = new Node(
                    identity,
                    SETTINGS,
                    new NodeEnvironment(
                            contexts,
                            this,
                            storage,
                            new CommitWitness(identity.initialRanges().getGroupCount())));
            for (LoopContext context : contexts) {
                NodeLoop loop = node.getLoop(context.loopIndex());
                context.executor().execute(loop::start);
            }
            for (LoopContext context : contexts) {
                NodeLoop loop = node.getLoop(context.loopIndex());
                Runnable postTick = () -> context.executor().execute(() -> loop.tick(0));
                threads.get(context.loopIndex())
                        .scheduleWithFixedDelay(postTick, 0, NodeLoop.TICK_INTERVAL_NANOS, NANOSECONDS);
            }
        }

        private Executor createExecutor(int loopIndex) {
            return task -> threads.get(loopIndex).execute(() -> {
                try {
                    task.run();
                    node.getLoop(loopIndex).flush();
                } catch (RuntimeException | Error cause) {
                    failure.completeExceptionally(cause);
                }
            });
        }

        void stop() {
            threads.forEach(ScheduledThreadPoolExecutor::close);
            node.close();
        }

        @Override
        public void sendFrame(int pool, int receiverId, byte[] array, int length) {
            RunningNode receiver = runningNodes.get(receiverId);
            if (receiver != null) {
                receiver.node.getTransport().receiveFrame(nodeId, Arrays.copyOf(array, length));
            }
        }

        @Override
        public void registerPeer(int peerId, String address) {}
    }
}
