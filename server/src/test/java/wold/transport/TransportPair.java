package wold.transport;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import wold.runtime.FaultInjector;
import wold.runtime.LoopContext;
import wold.runtime.ManualClock;
import wold.runtime.Network;
import wold.time.Clock;

/** Two transports, with two and three loops, joined by a link of 20 ms each way on a manual clock. */
final class TransportPair {
    static final long MILLISECOND = 1_000_000;
    private static final long LINK_DELAY_NANOS = 20 * MILLISECOND;

    record Delivery(int loopIndex, int senderId, int address, int type, byte[] body) {}

    private record Frame(long dueNanos, int senderId, byte[] bytes) {}

    private final ManualClock clock = new ManualClock();
    final Endpoint first = new Endpoint(1, 2, 1);
    Endpoint second = new Endpoint(2, 3, 2);

    final class Endpoint implements Network, Clock {
        final int nodeId;
        final Transport transport;
        final List<Delivery> deliveries = new ArrayList<>();
        private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
        private final PriorityQueue<Frame> inbound = new PriorityQueue<>(Comparator.comparingLong(Frame::dueNanos));
        private final int loopCount;
        boolean paused;
        boolean outboundLost;
        int dataFrameCount;
        int probeFrameCount;
        long wallOffsetMillis;

        Endpoint(int nodeId, int loopCount, long seed) {
            this.nodeId = nodeId;
            this.loopCount = loopCount;
            List<LoopContext> contexts = new ArrayList<>();
            for (int i = 0; i < loopCount; i++) {
                contexts.add(new LoopContext(
                        nodeId, i, loopCount, this, new SplittableRandom(seed), tasks::add, FaultInjector.NONE));
            }
            transport = new Transport(contexts, this, TransportSettings.DEFAULT);
            for (int i = 0; i < loopCount; i++) {
                int loopIndex = i;
                transport
                        .getLoop(i)
                        .setHandler((senderId, address, type, body) -> deliveries.add(
                                new Delivery(loopIndex, senderId, address, type, body.readRaw(body.getRemaining()))));
            }
        }

        @Override
        public long getNanos() {
            return clock.getNanos();
        }

        @Override
        public long getWallMillis() {
            return clock.getWallMillis() + wallOffsetMillis;
        }

        void sendMessage(int receiverId, int address, byte[] body) {
            transport.getLoop(0).beginMessage(receiverId, address, 16).writeRaw(body, 0, body.length);
            transport.getLoop(0).endMessage();
        }

        boolean suspectsPeer() {
            return transport.getPeerStatus().isSuspected(3 - nodeId);
        }

        @Override
        public void sendFrame(int pool, int receiverId, byte[] array, int length) {
            if (pool == PROBE_POOL) {
                probeFrameCount++;
            } else {
                dataFrameCount++;
            }
            if (!outboundLost) {
                (receiverId == 1 ? first : second)
                        .inbound.add(
                                new Frame(clock.nowNanos + LINK_DELAY_NANOS, nodeId, Arrays.copyOf(array, length)));
            }
        }

        @Override
        public void registerPeer(int peerId, String address) {}

        /** Ticks before it reads, which is the worst order for a node that wakes from a pause. */
        private void runIteration() {
            transport.getLoop(0).tick();
            while (!inbound.isEmpty() && inbound.peek().dueNanos() <= clock.nowNanos) {
                Frame frame = inbound.remove();
                transport.receiveFrame(frame.senderId(), frame.bytes());
            }
            while (!tasks.isEmpty()) {
                tasks.remove().run();
            }
            for (int i = 0; i < loopCount; i++) {
                transport.getLoop(i).deliverLocalMessages();
                transport.getLoop(i).flushLocalFrames();
                transport.getLoop(i).flushPeerFrames();
            }
        }
    }

    /** Runs {@code eachStep} before every step of 5 ms. */
    void advanceMillis(long millis, Runnable eachStep) {
        for (long elapsed = 0; elapsed < millis; elapsed += 5) {
            clock.nowNanos += 5 * MILLISECOND;
            eachStep.run();
            for (Endpoint endpoint : List.of(first, second)) {
                if (!endpoint.paused) {
                    endpoint.runIteration();
                }
            }
        }
    }

    void advanceMillis(long millis) {
        advanceMillis(millis, () -> {});
    }
}
