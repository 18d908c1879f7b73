package wold.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wold.node.config.TlsFiles;
import wold.node.tls.TlsReloader;
import wold.routing.Member;
import wold.runtime.Network;
import wold.transport.netty.InjectedConditions;
import wold.transport.netty.PeerIdentity;
import wold.transport.netty.TcpNetwork;
import wold.transport.netty.TcpSettings;

/** Peer connections on loopback, with the certificates that the cluster's authority issues. */
class PeerCertificateTest implements Network.Receiver {
    private static final String HOST = "127.0.0.1";

    @TempDir
    Path directory;

    private final MultiThreadIoEventLoopGroup loops = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
    private final CompletableFuture<Boolean> delivery = new CompletableFuture<>();

    private record Peer(int nodeId, String address, TcpNetwork network) {}

    private record ProxyTls(SslContext getServerContext, SslContext getClientContext, boolean hasNodeIds)
            implements TcpSettings.Tls {}

    @BeforeEach
    void createAuthority() {
        CertificateAuthority.createAuthority(directory, "cluster");
    }

    @AfterEach
    void stopLoops() {
        var _ = loops.shutdownGracefully(0, 10, TimeUnit.SECONDS).syncUninterruptibly();
    }

    @Test
    void sendsNoFrameToProxyCertificate() throws Exception {
        Path proxyDirectory = directory.resolve("proxy");
        CertificateAuthority.issueProxyCertificate(directory, HOST, proxyDirectory);
        File certificateFile = proxyDirectory.resolve("certificate.pem").toFile();
        SslContext context = SslContextBuilder.forServer(certificateFile, new File(certificateFile + ".key"))
                .clientAuth(ClientAuth.REQUIRE)
                .trustManager(directory.resolve("ca.pem").toFile())
                .build();
        assertThat(isDelivered(startPeer(1, createTls(HOST, 1)), startPeer(2, new ProxyTls(context, context, false))))
                .isFalse();
    }

    @ParameterizedTest
    @CsvSource({"2, true", "3, true", "4, false"})
    void acceptsCertificateOnlyForItsNodeIds(int senderId, boolean expected) throws Exception {
        assertThat(isDelivered(startPeer(senderId, createTls(HOST, 2, 3)), startPeer(1, createTls(HOST, 1))))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"2, 127.0.0.1, true", "2, 127.0.0.2, false", "3, 127.0.0.1, false"})
    void acceptsCertificateWithoutIdsOnlyForKnownNodeOfItsHost(int senderId, String host, boolean expected)
            throws Exception {
        Peer sender = startPeer(senderId, createTls(host));
        Peer receiver = startPeer(1, createTls(HOST, 1));
        receiver.network().registerPeer(2, sender.address());
        assertThat(isDelivered(sender, receiver)).isEqualTo(expected);
    }

    @Test
    void acceptsNewNodeWhileNoCertificateHasIds() throws Exception {
        assertThat(isDelivered(startPeer(2, createTls(HOST)), startPeer(1, createTls(HOST))))
                .isTrue();
    }

    @Override
    public void receiveFrame(int senderId, byte[] frame) {
        delivery.complete(true);
    }

    @Override
    public void onConnectionFailed(int nodeId) {
        delivery.complete(false);
    }

    private boolean isDelivered(Peer sender, Peer receiver) throws Exception {
        sender.network().registerPeer(receiver.nodeId(), receiver.address());
        // A handshake that times out on a busy machine has no result, so the frame is resent.
        var _ = loops.scheduleWithFixedDelay(
                () -> sender.network().sendFrame(Network.PROBE_POOL, receiver.nodeId(), new byte[1], 1),
                0,
                1,
                TimeUnit.SECONDS);
        return delivery.get(60, TimeUnit.SECONDS);
    }

    private TlsReloader createTls(String host, int... nodeIds) throws IOException {
        Path outputDirectory = Files.createTempDirectory(directory, "node");
        CertificateAuthority.issueNodeCertificate(directory, host, Duration.ofDays(1), outputDirectory, nodeIds);
        return new TlsReloader(
                new TlsFiles(
                        outputDirectory.resolve("certificate.pem"),
                        outputDirectory.resolve("private-key.pem"),
                        outputDirectory.resolve("ca.pem")),
                new Member(nodeIds.length == 0 ? 1 : nodeIds[0], "node", "a", host + ":1", "https://" + host + ":2"));
    }

    private Peer startPeer(int nodeId, TcpSettings.Tls tls) {
        var listener = new EpollServerSocketChannel();
        var _ = loops.register(listener).syncUninterruptibly();
        var _ = listener.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                .syncUninterruptibly();
        String address = HOST + ":" + listener.localAddress().getPort();
        var identity = new PeerIdentity(nodeId, "node" + nodeId, "a", address);
        var network = new TcpNetwork(
                new TcpSettings("cluster", identity, tls, new InjectedConditions(Map.of())),
                List.of(loops.next()),
                List.of());
        network.setReceiver(this);
        listener.pipeline().addLast(new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object channel) {
                network.acceptConnection((Channel) channel);
            }
        });
        return new Peer(nodeId, address, network);
    }
}
