package wold.benchmark;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.raft.FakeScratchFile;
import wold.raft.RaftHost;
import wold.raft.RaftSettings;
import wold.raft.Replica;
import wold.raft.StateMachine;
import wold.raft.TestCluster;
import wold.raft.TestNode;
import wold.raft.log.CommitWitness;
import wold.raft.recovery.RollbackDetector;
import wold.runtime.DiskTrust;
import wold.runtime.FaultInjector;
import wold.runtime.LoopContext;
import wold.runtime.LoopStorage;
import wold.runtime.Outbox;
import wold.runtime.ScratchFile;
import wold.runtime.ShardStore;

/**
 * Prints the thread CPU time that each of three hosts spends per transaction, without sockets, disks and state machines.
 * One thread runs all three in steps of 1 ms, and evicts the L2 cache before each iteration, as the rest of a real loop
 * does. A transaction appends 3 urgent and 6 lazy entries of 100 bytes each to a random shard.
 */
final class RaftCpuBenchmark {
    private static final int SHARD_COUNT = Integer.getInteger("shardCount", 512);
    private static final int TRANSACTIONS_PER_STEP = Integer.getInteger("transactionsPerStep", 30);
    private static final boolean PREFETCHES_MESSAGES = !Boolean.getBoolean("skipMessagePrefetch");
    private static final boolean PREFETCHES_APPENDS = !Boolean.getBoolean("skipAppendPrefetch");
    private static final int BATCH_SIZE = 32;
    private static final int ONE_WAY_STEPS = 20;
    private static final int STEPS_PER_REPORT = 1_500;
    private static final int CACHE_LINE_BYTES = 64;
    private static final byte[] COMMAND = new byte[100];
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    /** Supplies the placement, the clock, the peer status and the stores, which are all off the hot path. */
    private final TestCluster cluster = new TestCluster(1, 3, 3, 1, RaftSettings.DEFAULT);

    private final List<Node> nodes = new ArrayList<>();
    private final SplittableRandom random = new SplittableRandom(1);
    private final byte[] evictionBuffer = new byte[3 << 20];
    private int step;

    public static void main(String[] arguments) {
        new RaftCpuBenchmark().run();
    }

    private void run() {
        cluster.nodes.forEach(TestNode::start);
        cluster.nodes.forEach(node -> nodes.add(new Node(node)));
        while (step < 1_000) {
            nodes.forEach(node -> node.host.bootstrapShards(_ -> true));
            runStep(0);
        }
        for (int report = 0; report < 6; report++) {
            nodes.forEach(node -> node.cpuNanos = 0);
            long startIndex = nodes.getLast().replicas[0].getAppliedIndex();
            for (int remaining = STEPS_PER_REPORT; remaining > 0; remaining--) {
                runStep(TRANSACTIONS_PER_STEP);
            }
            double divisor = 1e3 * STEPS_PER_REPORT * TRANSACTIONS_PER_STEP;
            System.out.printf(
                    "leaderMicros=%.2f, followerMicros=%.2f, entriesAppliedOnOneFollowerShard=%d%n",
                    nodes.getFirst().cpuNanos / divisor,
                    nodes.getLast().cpuNanos / divisor,
                    nodes.getLast().replicas[0].getAppliedIndex() - startIndex);
        }
    }

    private void runStep(int transactionCount) {
        step++;
        cluster.runFor(1);
        for (Node node : nodes) {
            for (int offset = 0; offset < evictionBuffer.length; offset += CACHE_LINE_BYTES) {
                evictionBuffer[offset]++;
            }
            node.runIteration(node.equals(nodes.getFirst()) ? transactionCount : 0);
        }
    }

    private final class Node implements Outbox, LoopStorage {
        final Replica[] replicas = new Replica[SHARD_COUNT];
        long cpuNanos;

        @SuppressWarnings("UnusedVariable")
        private final TestNode services;

        private final RaftHost host;
        private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
        private final ByteWriter[] inboxByStep = new ByteWriter[ONE_WAY_STEPS + 1];
        private final ByteWriter wal = new ByteWriter(1 << 10);
        private final ByteReader body = new ByteReader(COMMAND);
        private final ByteWriter[] outboxByNode = {
            new ByteWriter(1 << 10), new ByteWriter(1 << 10), new ByteWriter(1 << 10)
        };
        private ByteWriter frame;
        private int lengthOffset;

        Node(TestNode services) {
            this.services = services;
            Arrays.setAll(inboxByStep, _ -> new ByteWriter(1 << 10));
            var context = new LoopContext(
                    services.nodeId,
                    0,
                    1,
                    services,
                    new SplittableRandom(services.nodeId),
                    tasks::add,
                    FaultInjector.NONE);
            host = new RaftHost(
                    context,
                    this,
                    services,
                    this,
                    new CommitWitness(SHARD_COUNT),
                    new RollbackDetector(context.clock(), 1),
                    cluster,
                    (replica, _) -> {
                        replicas[replica.getShard()] = replica;
                        return new EmptyStateMachine(context);
                    },
                    SHARD_COUNT,
                    RaftSettings.DEFAULT);
            host.start(DiskTrust.BY_IDENTITY);
        }

        void runIteration(int transactionCount) {
            ByteWriter inbox = inboxByStep[step % inboxByStep.length];
            byte[] messages = inbox.toByteArray();
            inbox.truncate(0);
            wal.truncate(0);
            int[] shards = random.ints(9L * transactionCount, 0, SHARD_COUNT).toArray();
            long startNanos = THREADS.getCurrentThreadCpuTime();
            while (!tasks.isEmpty()) {
                tasks.remove().run();
            }
            host.onSynced(step - 1);
            deliverMessages(messages);
            appendEntries(shards);
            if (step % 5 == 0) {
                host.tick();
            }
            host.flush();
            cpuNanos += THREADS.getCurrentThreadCpuTime() - startNanos;
            for (int index = 0; index < outboxByNode.length; index++) {
                ByteWriter outbox = outboxByNode[index];
                nodes.get(index)
                        .inboxByStep[(step + ONE_WAY_STEPS) % inboxByStep.length]
                        .writeRaw(outbox.getArray(), 0, outbox.getLength());
                outbox.truncate(0);
            }
        }

        private void deliverMessages(byte[] messages) {
            var reader = new ByteReader(messages);
            var prefetchReader = new ByteReader(messages);
            for (int index = 0; reader.hasRemaining(); index++) {
                for (int count = 0;
                        index % BATCH_SIZE == 0
                                && count < BATCH_SIZE
                                && PREFETCHES_MESSAGES
                                && prefetchReader.hasRemaining();
                        count++) {
                    prefetchReader.readByte();
                    host.queueMessagePrefetch(prefetchReader.readVarint(), prefetchReader.readByte());
                    prefetchReader.skip(prefetchReader.readInt());
                }

                int senderId = reader.readByte();
                int shard = reader.readVarint();
                int type = reader.readByte();
                int length = reader.readInt();
                host.handleMessage(senderId, shard, type, body.wrap(messages, reader.skip(length), length));
            }
        }

        private void appendEntries(int[] shards) {
            for (int entry = 0; entry < shards.length; entry++) {
                for (int ahead = entry;
                        PREFETCHES_APPENDS
                                && entry % BATCH_SIZE == 0
                                && ahead < Math.min(entry + BATCH_SIZE, shards.length);
                        ahead++) {
                    replicas[shards[ahead]].queueAppendPrefetch();
                }
                Replica replica = replicas[shards[entry]];
                replica.beginEntry().writeRaw(COMMAND, 0, COMMAND.length);
                replica.endEntry(entry % 3 == 0);
            }
        }

        @Override
        public ByteWriter beginMessage(int nodeId, int address, int type) {
            frame = outboxByNode[nodeId - 1];
            lengthOffset = frame.writeByte(services.nodeId)
                    .writeVarint(address)
                    .writeByte(type)
                    .getLength();
            return frame.writeInt(0);
        }

        @Override
        public void endMessage() {
            frame.overwriteInt(lengthOffset, frame.getLength() - lengthOffset - Integer.BYTES);
        }

        @Override
        public void start(Listener listener) {}

        @Override
        public ScratchFile getScratchFile() {
            return new FakeScratchFile(Runnable::run);
        }

        @Override
        public long getDiskIdentity() {
            return 1;
        }

        @Override
        public ByteWriter beginRecord(int shard) {
            return wal.writeVarint(shard);
        }

        @Override
        public long endRecord() {
            return step;
        }

        @Override
        public void flush() {}

        @Override
        public ShardStore getStore(int shard) {
            return services.storage.getStore(shard + 1);
        }

        @Override
        public long getLoadDelayNanos() {
            return 0;
        }

        @Override
        public Pressure getPressure() {
            return Pressure.NONE;
        }
    }

    private record EmptyStateMachine(LoopContext context) implements StateMachine {
        @Override
        public void loadState(Runnable onLoaded) {
            context.executor().execute(onLoaded);
        }

        @Override
        public void saveState() {}

        @Override
        public void applyEntry(long term, long index, ByteReader command) {}

        @Override
        public void onProgress() {}

        @Override
        public void onServingStarted() {}

        @Override
        public void onServingStopped() {}

        @Override
        public void close() {}
    }
}
