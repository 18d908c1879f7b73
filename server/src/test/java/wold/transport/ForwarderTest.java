package wold.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.transport.TransportPair.MILLISECOND;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import wold.runtime.FaultInjector;
import wold.runtime.LoopContext;
import wold.runtime.ManualClock;
import wold.runtime.Network;
import wold.runtime.Routes;
import wold.runtime.SendSchedule;

/** Nodes 1, 2 and 3 have two loops each and form a line, so node 2 forwards between the others. Node 1 is in another site. */
class ForwarderTest {
    private static final int LOOP_COUNT = 2;
    private static final int TYPE = 48;

    private record Delivery(int loopIndex, int senderId, int address, int value) {}

    private final ManualClock clock = new ManualClock();
    private final Endpoint first = new Endpoint(1);
    private final Endpoint middle = new Endpoint(2);
    private final Endpoint last = new Endpoint(3);
    private final List<Endpoint> endpoints = List.of(first, middle, last);

    @Test
    void deliversToAddressedLoopWithOriginalSender() {
        first.sendValue(0, 3, 7, 42);
        last.sendValue(1, 1, 4, 43);
        advanceTime(10 * MILLISECOND, () -> {});
        assertThat(last.deliveries).containsExactly(new Delivery(1, 1, 7, 42));
        assertThat(first.deliveries).containsExactly(new Delivery(0, 3, 4, 43));
        assertThat(middle.deliveries).isEmpty();
    }

    @Test
    void mergesMessagesOfAllLoopsIntoOneFramePerFlush() {
        advanceTime(1000 * MILLISECOND, () -> {
            first.sendValue(0, 3, 0, 0);
            first.sendValue(1, 3, 1, 0);
        });
        advanceTime(10 * MILLISECOND, () -> {});
        assertThat(last.deliveries).hasSize(20_000);
        assertThat(first.dataFrameCount).isEqualTo(10_000);
    }

    @Test
    void learnsOfSilentNodeFromItsLastHopWithoutPinging() {
        Forwarder forwarder = first.forwarders.getLast();
        advanceTime(
                1000 * MILLISECOND, () -> assertThat(forwarder.isSuspected(3)).isFalse());
        assertThat(first.dataFrameCount).isZero();
        advanceTime(1000 * MILLISECOND, () -> first.sendValue(1, 3, 0, 0));
        assertThat(forwarder.isSuspected(3)).isFalse();
        assertThat(first.probeFrameCount).isPositive();
        assertThat(last.probeFrameCount).isZero();
        last.paused = true;
        advanceTime(320 * MILLISECOND, () -> first.sendValue(1, 3, 0, 0));
        assertThat(forwarder.isSuspected(3)).isTrue();
        assertThat(forwarder.isSuspected(2)).isFalse();
        last.paused = false;
        advanceTime(520 * MILLISECOND, () -> {});
        assertThat(forwarder.isSuspected(3)).isFalse();
    }

    @Test
    void crossesFromExitNodeOrElseFromSource() {
        middle.exitId = 3;
        middle.isolatedId = 1;
        middle.sendValue(0, 1, 0, 1);
        advanceTime(10 * MILLISECOND, () -> {});
        assertThat(first.deliveries).containsExactly(new Delivery(0, 2, 0, 1));

        middle.isolatedId = 0;
        last.isolatedId = 1;
        advanceTime(1000 * MILLISECOND, () -> middle.sendValue(0, 1, 0, 2));
        assertThat(first.deliveries.getLast().value()).isEqualTo(2);
        assertThat(middle.forwarders.getFirst().isSuspected(1)).isFalse();

        last.paused = true;
        advanceTime(1000 * MILLISECOND, () -> middle.sendValue(0, 1, 0, 3));
        assertThat(first.deliveries.getLast().value()).isEqualTo(3);
    }

    @Test
    void dropsMessageThatTravelsInCycle() {
        first.sendValue(0, 4, 0, 1);
        advanceTime(100 * MILLISECOND, () -> {});
        assertThat(endpoints.stream()
                        .mapToLong(node ->
                                node.transport.getCounters().droppedFrames().sum())
                        .sum())
                .isEqualTo(1);
    }

    private void advanceTime(long durationNanos, Runnable eachStep) {
        for (long endNanos = clock.nowNanos + durationNanos;
                clock.nowNanos < endNanos;
                clock.nowNanos += MILLISECOND / 10) {
            eachStep.run();
            endpoints.stream().filter(endpoint -> !endpoint.paused).forEach(Endpoint::runIteration);
        }
    }

    private final class Endpoint implements Network, Routes {
        final int nodeId;
        final Transport transport;
        final SharedLinks links;
        final List<Forwarder> forwarders = new ArrayList<>();
        final List<Delivery> deliveries = new ArrayList<>();
        final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
        int exitId;
        int isolatedId;
        boolean paused;
        int dataFrameCount;
        int probeFrameCount;

        Endpoint(int nodeId) {
            this.nodeId = nodeId;
            List<LoopContext> contexts = IntStream.range(0, LOOP_COUNT)
                    .mapToObj(index -> new LoopContext(
                            nodeId,
                            index,
                            LOOP_COUNT,
                            clock,
                            new SplittableRandom(nodeId),
                            tasks::add,
                            FaultInjector.NONE))
                    .toList();
            transport = new Transport(contexts, this, TransportSettings.DEFAULT);
            links = transport.attachLinkOwner(0, tasks::add);
            for (LoopContext context : contexts) {
                LoopTransport loop = transport.getLoop(context.loopIndex());
                forwarders.add(loop.createForwarder(this));
                loop.setHandler((senderId, address, _, body) ->
                        deliveries.add(new Delivery(context.loopIndex(), senderId, address, body.readInt())));
            }
        }

        void sendValue(int loopIndex, int destinationId, int address, int value) {
            forwarders.get(loopIndex).beginMessage(destinationId, address, TYPE).writeInt(value);
            forwarders.get(loopIndex).endMessage();
        }

        void runIteration() {
            while (!tasks.isEmpty()) {
                tasks.remove().run();
            }
            transport.getLoop(0).tick();
            IntStream.range(0, LOOP_COUNT)
                    .forEach(index -> transport.getLoop(index).flushPeerFrames());
            links.flushFrames();
        }

        @Override
        public int getNextHop(int destinationId) {
            return nodeId == 2 || nodeId == middle.exitId ? Math.min(destinationId, 3) : 2;
        }

        @Override
        public int getExit(int destinationId) {
            return exitId;
        }

        @Override
        public int[] listFallbackRouteRelays(int destinationId) {
            return new int[0];
        }

        @Override
        public boolean sharesLinks() {
            return true;
        }

        @Override
        public SendSchedule getSendSchedule(int peerId) {
            return SendSchedule.EVERY_CYCLE;
        }

        @Override
        public boolean isInOwnSite(int peerId) {
            return nodeId != 1 && peerId != 1;
        }

        @Override
        public void sendFrame(int pool, int receiverId, byte[] array, int length) {
            dataFrameCount += pool == PROBE_POOL ? 0 : 1;
            probeFrameCount += pool == PROBE_POOL ? 1 : 0;
            if (receiverId != isolatedId) {
                endpoints.get(receiverId - 1).transport.receiveFrame(nodeId, Arrays.copyOf(array, length));
            }
        }

        @Override
        public void registerPeer(int peerId, String address) {}
    }
}
