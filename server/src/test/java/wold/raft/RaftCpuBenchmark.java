package wold.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import wold.runtime.ByteReader;
import wold.runtime.ByteWriter;
import wold.runtime.FaultInjector;
import wold.runtime.LoopContext;
import wold.runtime.LoopStorage;
import wold.runtime.Outbox;
import wold.runtime.ShardStore;

/**
 * Prints the CPU time that three hosts spend per transaction, without sockets, disks and state machines. One thread runs
 * all three in steps of 1 ms. A transaction appends 6 urgent and 3 lazy entries of 100 bytes, each to a random shard.
 * {@code -DshardCount} scales the shards and the rate together.
 */
final class RaftCpuBenchmark {
    private static final int SHARD_COUNT = Integer.getInteger("shardCount", 1_024);
    private static final int TRANSACTIONS_PER_STEP = 140 * SHARD_COUNT / 1_024;
    private static final int ONE_WAY_STEPS = 20;
    private static final int STEPS_PER_REPORT = 2_000;
    private static final byte[] COMMAND = new byte[100];

    /** Supplies the placement, the clock, the peer status and the stores, which are all off the hot path. */
    private final TestCluster cluster = new TestCluster(1, 3, 3, 1, RaftSettings.DEFAULT);

    private final List<Node> nodes = new ArrayList<>();
    private int step;

    public static void main(String[] arguments) {
        new RaftCpuBenchmark().run();
    }

    private void run() {
        cluster.nodes.forEach(TestNode::start);
        cluster.nodes.forEach(node -> nodes.add(new Node(node)));
        while (step < 2_000) {
            runStep();
        }
        var random = new SplittableRandom(1);
        for (int report = 0; report < 6; report++) {
            long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            long startIndex = nodes.getLast().replicas[0].getAppliedIndex();
            for (int remaining = STEPS_PER_REPORT; remaining > 0; remaining--) {
                for (int entry = 0; entry < 9 * TRANSACTIONS_PER_STEP; entry++) {
                    Replica replica = nodes.getFirst().replicas[random.nextInt(SHARD_COUNT)];
                    replica.beginEntry().writeRaw(COMMAND, 0, COMMAND.length);
                    replica.endEntry(entry % 3 != 0);
                }
                runStep();
            }
            long cpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
            System.out.printf(
                    "cpuMicrosPerTransaction=%.2f, entriesAppliedOnOneFollowerShard=%d%n",
                    cpuNanos / 1e3 / STEPS_PER_REPORT / TRANSACTIONS_PER_STEP,
                    nodes.getLast().replicas[0].getAppliedIndex() - startIndex);
        }
    }

    private void runStep() {
        step++;
        cluster.runFor(1);
        nodes.forEach(Node::runIteration);
    }

    private final class Node implements Outbox, LoopStorage {
        final Replica[] replicas = new Replica[SHARD_COUNT];

        private final TestNode services;
        private final RaftHost host;
        private final ByteWriter[] inboxByStep = new ByteWriter[ONE_WAY_STEPS + 1];
        private final ByteWriter wal = new ByteWriter(1 << 10);
        private final ByteReader body = new ByteReader(COMMAND);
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
                    task -> cluster.scheduleEvent(MILLISECONDS.toNanos(1), task),
                    FaultInjector.NONE);
            host = new RaftHost(
                    context,
                    this,
                    services,
                    this,
                    cluster,
                    (replica, _) -> {
                        replicas[replica.getShard()] = replica;
                        return new EmptyStateMachine(context);
                    },
                    SHARD_COUNT,
                    RaftSettings.DEFAULT);
            host.start();
        }

        void runIteration() {
            wal.truncate(0);
            host.onSynced(step - 1);
            ByteWriter inbox = inboxByStep[step % inboxByStep.length];
            for (var reader = new ByteReader(COMMAND).wrap(inbox.getArray(), 0, inbox.getLength());
                    reader.hasRemaining(); ) {
                int senderId = reader.readByte();
                int shard = reader.readVarint();
                int type = reader.readByte();
                int length = reader.readInt();
                host.handleMessage(senderId, shard, type, body.wrap(reader.getArray(), reader.skip(length), length));
            }
            inbox.truncate(0);
            if (step % 5 == 0) {
                host.tick();
            }
            host.flush();
        }

        @Override
        public ByteWriter beginMessage(int nodeId, int address, int type) {
            frame = nodes.get(nodeId - 1).inboxByStep[(step + ONE_WAY_STEPS) % inboxByStep.length];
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
        public void onApplied() {}

        @Override
        public void onServingStarted() {}

        @Override
        public void onServingStopped() {}

        @Override
        public void close() {}
    }
}
