package wold.node.process;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.netty.channel.Channel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.util.SelfSignedCertificate;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wold.node.config.LoopTiming;
import wold.runtime.Network;
import wold.runtime.Versions;
import wold.transport.netty.HandshakeFrames;
import wold.transport.netty.InjectedConditions;
import wold.transport.netty.PeerIdentity;
import wold.transport.netty.TcpNetwork;
import wold.transport.netty.TcpSettings;

/** Real loops and sockets on loopback. */
@Timeout(60)
class TcpNetworkTest {
    private TcpSettings.@Nullable Tls tls;
    private final List<Peer> peers = new ArrayList<>();

    private record Arrival(int senderId, byte[] frame, String threadName) {}

    private record SharedCertificate(SslContext getClientContext, SslContext getServerContext, boolean hasNodeIds)
            implements TcpSettings.Tls {
        @SuppressWarnings("deprecation") // Its replacement would be a further dependency.
        static SharedCertificate createContexts() throws Exception {
            var certificate = new SelfSignedCertificate("localhost", "EC", 256);
            certificate.delete();
            return new SharedCertificate(
                    SslContextBuilder.forClient()
                            .keyManager(certificate.key(), certificate.cert())
                            .trustManager(certificate.cert())
                            .endpointIdentificationAlgorithm(null)
                            .build(),
                    SslContextBuilder.forServer(certificate.key(), certificate.cert())
                            .trustManager(certificate.cert())
                            .clientAuth(ClientAuth.REQUIRE)
                            .build(),
                    false);
        }
    }

    @Test
    void acceptsAStoredAddressWithoutAPort() {
        TcpNetwork network = new Peer(1).network;

        assertThatCode(() -> network.registerPeer(9, "127.0.0.1")).doesNotThrowAnyException();
    }

    private final class Peer implements Network.Receiver, LoopThread.Work {
        final BlockingQueue<Arrival> arrivals = new LinkedBlockingQueue<>();
        final BlockingQueue<Integer> failedNodeIds = new LinkedBlockingQueue<>();
        final List<LoopThread> loops =
                List.of(new LoopThread("loop-0", new LoopTiming(0, 0)), new LoopThread("loop-1", new LoopTiming(0, 0)));
        final InjectedConditions conditions;
        final TcpNetwork network;
        final int nodeId;
        final int port;

        Peer(int nodeId, String clusterId, Map<String, Long> delayNanosBySite) {
            this(nodeId, clusterId, delayNanosBySite, "127.0.0.1");
        }

        Peer(int nodeId, String clusterId, Map<String, Long> delayNanosBySite, String host) {
            this.nodeId = nodeId;
            conditions = new InjectedConditions(delayNanosBySite);
            loops.forEach(loop -> loop.start(this));
            AtomicReference<TcpNetwork> acceptor = new AtomicReference<>();
            Channel listener = Listener.bindSocket(
                    loops.getFirst().getEventLoop(),
                    new InetSocketAddress(InetAddress.ofLiteral(host), 0),
                    channel -> acceptor.get().acceptConnection(channel));
            port = ((InetSocketAddress) listener.localAddress()).getPort();
            var self = new PeerIdentity(nodeId, "node" + nodeId, "site" + nodeId, host + ":" + port);
            network = new TcpNetwork(
                    new TcpSettings(clusterId, self, tls, conditions),
                    loops.stream().map(LoopThread::getEventLoop).toList(),
                    List.of());
            network.setReceiver(this);
            acceptor.set(network);
            peers.add(this);
        }

        Peer(int nodeId) {
            this(nodeId, "cluster", Map.of());
        }

        void registerPeer(Peer peer) {
            network.registerPeer(peer.nodeId, "127.0.0.1:" + peer.port);
        }

        void sendFrame(int pool, int receiverId, byte... frame) {
            loops.get(Math.max(pool, 0)).execute(() -> network.sendFrame(pool, receiverId, frame, frame.length));
        }

        void stopLoops() {
            loops.forEach(LoopThread::stop);
        }

        @Override
        public void receiveFrame(int senderId, byte[] frame) {
            arrivals.add(new Arrival(senderId, frame, Thread.currentThread().getName()));
        }

        @Override
        public void onConnectionFailed(int failedNodeId) {
            failedNodeIds.add(failedNodeId);
        }

        @Override
        public void start() {}

        @Override
        public void tick(long lagNanos) {}

        @Override
        public void finishIteration() {}
    }

    @AfterEach
    void stopPeers() {
        peers.forEach(Peer::stopLoops);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void distinguishesRemovalFromOtherRefusals(boolean isRemoved) throws InterruptedException {
        Peer member = new Peer(1);
        Peer refused = new Peer(2);
        member.network.setRemovedPeers(Set.of(isRemoved ? 2 : 3));
        member.network.setMembershipCheck(_ -> "id=2 belongs to another node");
        refused.registerPeer(member);
        refused.sendFrame(Network.PROBE_POOL, 1, (byte) 1);
        assertThat(refused.failedNodeIds.take()).isEqualTo(1);
        assertThat(refused.network.isRefusedAsRemoved()).isEqualTo(isRemoved);
        assertThat(member.network.isRefusedAsRemoved()).isFalse();
    }

    @Test
    void exchangesNoFrameWithRemovedNode() throws InterruptedException {
        Peer member = new Peer(1);
        Peer removed = new Peer(2);
        removed.registerPeer(member);
        removed.sendFrame(0, 1, (byte) 1);
        member.arrivals.take();
        member.network.setRemovedPeers(Set.of(2));
        member.sendFrame(0, 2, (byte) 2);
        member.sendFrame(1, 2, (byte) 3);
        assertThat(removed.arrivals.poll(500, MILLISECONDS)).isNull();
        removed.sendFrame(0, 1, (byte) 4);
        removed.sendFrame(Network.PROBE_POOL, 1, (byte) 5);
        assertThat(removed.failedNodeIds.take()).isEqualTo(1);
        assertThat(member.arrivals).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void connectsIfEitherStoredOrConfiguredAddressIsCurrent(boolean isStoredCurrent) throws InterruptedException {
        Peer first = new Peer(1);
        Peer second = new Peer(2);
        int outdatedPort = new Peer(3).port;
        first.network.registerPeer(2, "127.0.0.1:" + (isStoredCurrent ? second.port : outdatedPort));
        first.network.registerConfiguredAddress(2, "127.0.0.1:" + (isStoredCurrent ? outdatedPort : second.port));
        Arrival arrival = null;
        for (int attempt = 0; arrival == null && attempt < 100; attempt++) {
            first.sendFrame(0, 2, (byte) 1);
            arrival = second.arrivals.poll(200, MILLISECONDS);
        }
        assertThat(arrival).isNotNull();
    }

    @Test
    void carriesLargeFrameBetweenSameLoopsAndAnswersUnregisteredPeerOnSameConnection() throws InterruptedException {
        Peer first = new Peer(1);
        Peer second = new Peer(2);
        first.registerPeer(second);
        byte[] frame = new byte[50 << 20];
        new Random(1).nextBytes(frame);
        first.sendFrame(1, 2, frame);
        Arrival arrival = second.arrivals.take();
        assertThat(Arrays.equals(arrival.frame(), frame)).isTrue();
        assertThat(arrival.threadName()).isEqualTo("loop-1");
        second.sendFrame(1, 1, (byte) 4);
        assertThat(first.arrivals.take().senderId()).isEqualTo(2);
        assertThat(first.network.getConnectionCount()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsFrameOrderAcrossStripesAndClosesThemWithThePeer(boolean usesTls) throws Exception {
        tls = usesTls ? SharedCertificate.createContexts() : null;
        Peer first = new Peer(1);
        Peer second = new Peer(2, "cluster", Map.of(), "127.0.0.2");
        first.network.registerPeer(2, "127.0.0.2:" + second.port);
        first.sendFrame(1, 2, (byte) 1);
        second.arrivals.take();
        var random = new Random(1);
        for (List<Peer> pair : List.of(List.of(first, second), List.of(second, first))) {
            int previousCount = first.network.getConnectionCount();
            // A frame that exceeds the congestion window opens stripes.
            for (int round = 0; round < 10 || first.network.getConnectionCount() == previousCount; round++) {
                List<byte[]> frames = List.of(new byte[10], new byte[8 << 20], new byte[20], new byte[100_000]);
                for (byte[] frame : frames) {
                    random.nextBytes(frame);
                    pair.getFirst().sendFrame(1, pair.getLast().nodeId, frame);
                }
                for (byte[] frame : frames) {
                    assertThat(Arrays.equals(pair.getLast().arrivals.take().frame(), frame))
                            .isTrue();
                }
            }
        }
        second.stopLoops();
        while (first.network.getConnectionCount() > 0) {
            Thread.sleep(10);
        }
    }

    @Test
    void sendsSnapshotsOnTheirOwnConnection() throws InterruptedException {
        Peer first = new Peer(1);
        Peer second = new Peer(2);
        first.registerPeer(second);
        for (int pool : new int[] {0, Network.FIRST_BULK_POOL}) {
            first.sendFrame(pool, 2, (byte) 1);
            assertThat(second.arrivals.take().threadName()).isEqualTo("loop-0");
        }
        assertThat(first.network.getConnectionCount()).isEqualTo(2);
    }

    @Test
    void reportsClosedAndThenRefusedProbeConnection() throws InterruptedException {
        Peer first = new Peer(1);
        Peer second = new Peer(2);
        first.registerPeer(second);
        first.sendFrame(Network.PROBE_POOL, 2, (byte) 1);
        second.arrivals.take();
        second.stopLoops();
        assertThat(first.failedNodeIds.take()).isEqualTo(2);
        do {
            first.sendFrame(Network.PROBE_POOL, 2, (byte) 1);
        } while (first.failedNodeIds.poll(50, MILLISECONDS) == null);
    }

    @Test
    void refusesPeerOfAnotherClusterOrWithAnotherId() throws InterruptedException {
        Peer first = new Peer(1);
        Peer stranger = new Peer(2, "other", Map.of());
        Peer third = new Peer(3);
        first.registerPeer(stranger);
        first.network.registerPeer(4, "127.0.0.1:" + third.port);
        first.sendFrame(Network.PROBE_POOL, 2, (byte) 1);
        first.sendFrame(Network.PROBE_POOL, 4, (byte) 1);
        assertThat(List.of(first.failedNodeIds.take(), first.failedNodeIds.take()))
                .containsExactlyInAnyOrder(2, 4);
        assertThat(stranger.arrivals).isEmpty();
        assertThat(third.arrivals).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 6})
    void answersAnotherProtocolVersionWithItsOwnAndCloses(int version) throws IOException {
        Peer second = new Peer(2);
        try (Socket toSecond = new Socket(InetAddress.getLoopbackAddress(), second.port)) {
            int poolIndex = 0;
            toSecond.getOutputStream().write(poolIndex);
            toSecond.getOutputStream().write(HandshakeFrames.encodeFrame(version, 2));
            toSecond.setSoTimeout(10_000);
            assertThat(new String(toSecond.getInputStream().readAllBytes(), StandardCharsets.ISO_8859_1))
                    .contains("WOLD" + (char) Versions.SUPPORTED.min());
        }
    }

    @Test
    void closesConnectionThatSpeaksAnotherProtocolAndKeepsServing() throws IOException, InterruptedException {
        Peer first = new Peer(1);
        Peer second = new Peer(2);
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), second.port)) {
            socket.getOutputStream().write("GET /health HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        }
        first.registerPeer(second);
        first.sendFrame(0, 2, (byte) 1);
        assertThat(second.arrivals.take().frame()).containsExactly(1);
    }

    @Test
    void delaysFramesAndKeepsTheirOrder() throws InterruptedException {
        long delayNanos = MILLISECONDS.toNanos(200);
        Peer first = new Peer(1, "cluster", Map.of("site2", delayNanos));
        Peer second = new Peer(2, "cluster", Map.of("site1", delayNanos));
        first.registerPeer(second);
        long startNanos = System.nanoTime();
        for (byte i = 0; i < 100; i++) {
            first.sendFrame(0, 2, i);
        }
        for (byte i = 0; i < 100; i++) {
            assertThat(second.arrivals.take().frame()).containsExactly(i);
            assertThat(System.nanoTime() - startNanos).isGreaterThanOrEqualTo(delayNanos);
        }
    }

    @Test
    void dropsFramesOnlyAcrossIsolationBoundary() throws InterruptedException {
        Peer first = new Peer(1);
        Peer second = new Peer(2);
        Peer third = new Peer(3);
        second.conditions.setIsolatedNames(Set.of("site1"));
        first.registerPeer(second);
        third.registerPeer(second);
        first.sendFrame(0, 2, (byte) 1);
        third.sendFrame(0, 2, (byte) 3);
        assertThat(second.arrivals.take().senderId()).isEqualTo(3);
        assertThat(second.arrivals.poll(1, SECONDS)).isNull();
        second.conditions.setIsolatedNames(Set.of());
        first.sendFrame(0, 2, (byte) 2);
        assertThat(second.arrivals.take().senderId()).isEqualTo(1);
    }

    @Test
    void dropsFramesOnceSendQueueIsFull() {
        Peer first = new Peer(1);
        first.registerPeer(new Peer(2));
        CompletableFuture<Long> droppedCount = new CompletableFuture<>();
        // The socket cannot connect while this task occupies its loop.
        first.loops.getFirst().execute(() -> {
            for (int i = 0; i < 40; i++) {
                first.network.sendFrame(0, 2, new byte[1 << 20], 1 << 20);
            }
            droppedCount.complete(first.network.getDroppedFrameCount());
        });
        assertThat(droppedCount.join()).isEqualTo(8);
    }
}
