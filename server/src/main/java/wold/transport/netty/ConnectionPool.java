package wold.transport.netty;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.EventLoop;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import org.agrona.collections.Int2IntCounterMap;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wold.runtime.Network;
import wold.transport.stripe.RetransmissionRate;
import wold.transport.stripe.StripePolicy;

/** The connections that one loop uses for one kind of traffic. Only that loop calls it. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed channel operation closes the channel, which is handled.
final class ConnectionPool {
    private static final Logger LOG = LoggerFactory.getLogger(ConnectionPool.class);
    /** With the user timeout, this replaces TCP's exponential backoff during a partition by fresh attempts. */
    private static final int CONNECT_TIMEOUT_MILLIS = 700;

    private static final int TCP_USER_TIMEOUT_MILLIS = 2000;
    /** Most stripes of a busy link are its reserve for packet loss, which a standby link does without. */
    private static final int STANDBY_STRIPE_DIVISOR = 3;

    private static final long RECONNECT_DELAY_MILLIS = 100;
    private static final long WARNING_INTERVAL_NANOS = SECONDS.toNanos(10);
    private static final WriteBufferWaterMark SEND_QUEUE_BYTES = new WriteBufferWaterMark(24 << 20, 32 << 20);

    final TcpNetwork network;
    final EventLoop eventLoop;
    final TcpInfo tcpInfo = new TcpInfo();
    final Long2ObjectHashMap<StripedLink> linkById = new Long2ObjectHashMap<>();
    /** Any thread may read it. */
    final Map<Integer, RetransmissionRate> retransmissionRateByNodeId = new ConcurrentHashMap<>();

    private final int poolIndex;
    /** A closed connection stays here for the reconnect delay. */
    private final Int2ObjectHashMap<PeerConnection> connectionByNodeId = new Int2ObjectHashMap<>();

    /** The dials since the last handshake. */
    private final Int2IntCounterMap attemptCountByNodeId = new Int2IntCounterMap(0);

    private volatile long lastWarningNanos = System.nanoTime() - WARNING_INTERVAL_NANOS;

    ConnectionPool(TcpNetwork network, int poolIndex, EventLoop eventLoop) {
        this.network = network;
        this.poolIndex = poolIndex;
        this.eventLoop = eventLoop;
    }

    void sendFrame(int nodeId, byte[] array, int length) {
        if (network.isRemoved(nodeId)) {
            return;
        }
        if (poolIndex != Network.PROBE_POOL && network.isUnusable(nodeId)) {
            network.droppedFrames.increment();
            network.getReceiver().onConnectionFailed(nodeId);
            // Its backlog, parity and new stripes would take the CPU that the failover needs.
            PeerConnection lossyConnection = connectionByNodeId.get(nodeId);
            if (lossyConnection != null && lossyConnection.isOpen()) {
                lossyConnection.closeQuietly();
            }
            return;
        }
        PeerConnection connection = connectionByNodeId.get(nodeId);
        if (connection == null) {
            connection = openConnection(nodeId);
        }
        if (connection == null || !connection.writeFrame(array, length)) {
            network.droppedFrames.increment();
        }
    }

    boolean isShared() {
        return poolIndex >= Network.FIRST_LINK_POOL;
    }

    /** Takes a channel that this loop has registered, and the bytes that were read with its pool. */
    void acceptConnection(Channel channel, ByteBuf firstBytes) {
        TcpSettings.Tls tls = network.settings.tls();
        if (tls != null) {
            channel.pipeline().addLast(tls.getServerContext().newHandler(channel.alloc(), network.handshakeExecutor));
        }
        PeerConnection.attachAccepted(this, channel);
        channel.pipeline().fireChannelRead(firstBytes).fireChannelReadComplete();
        channel.config().setAutoRead(true);
    }

    /**
     * Sends over an accepted connection too, so that TCP acknowledgements travel with data. If both nodes dialed, both
     * settle on the connection that the lower node id opened, and the other one closes when it is idle.
     */
    void adoptConnection(int nodeId, PeerConnection established) {
        attemptCountByNodeId.remove(nodeId);
        PeerConnection current = connectionByNodeId.get(nodeId);
        boolean hasLowerId = network.settings.self().nodeId() < nodeId;
        boolean isPreferred = established.isEstablishedByDialing()
                ? hasLowerId
                : !hasLowerId || current == null || !current.isEstablishedByDialing();
        if (isPreferred) {
            connectionByNodeId.put(nodeId, established);
        }
    }

    void onConnectionClosed(int nodeId, PeerConnection connection, boolean failed) {
        if (connectionByNodeId.get(nodeId) != connection) {
            return;
        }
        eventLoop.schedule(() -> connectionByNodeId.remove(nodeId, connection), RECONNECT_DELAY_MILLIS, MILLISECONDS);
        PeerIdentity peer = network.findIdentity(nodeId);
        boolean isInOwnSite =
                peer != null && peer.site().equals(network.settings.self().site());
        boolean carriesProbes =
                poolIndex == Network.PROBE_POOL || (poolIndex == Network.FIRST_LINK_POOL && isInOwnSite);
        if (!failed || !carriesProbes) {
            return;
        }
        InjectedConditions conditions = network.settings.conditions();
        if (peer == null || !conditions.isPartitioned(network.settings.self(), peer)) {
            long delayNanos = peer == null ? 0 : conditions.getDelayNanos(peer);
            eventLoop.schedule(() -> network.getReceiver().onConnectionFailed(nodeId), delayNanos, NANOSECONDS);
        }
    }

    /** Runs {@code task} later, unless the loop has stopped. Any thread may call it. */
    void postTask(Runnable task) {
        try {
            eventLoop.execute(task);
        } catch (RejectedExecutionException exception) {
            LOG.debug("the loop of pool={} has stopped", poolIndex, exception);
        }
    }

    /** Logs at a limited rate, because a misconfigured peer is dialed again and again. Any thread may call it. */
    void logWarning(Object address, Throwable cause) {
        long nowNanos = System.nanoTime();
        if (nowNanos - lastWarningNanos >= WARNING_INTERVAL_NANOS) {
            lastWarningNanos = nowNanos;
            LOG.warn("peer connection with address={} failed: {}", address, cause.toString());
        }
    }

    /** Never returns 0. */
    long createLinkId() {
        return ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE >> Byte.SIZE) << Byte.SIZE | (poolIndex & 0xFF);
    }

    /**
     * Returns null, at both ends, inside a site or a host, where a retransmission takes no time, and for snapshots, which
     * must not take bandwidth from commits.
     */
    @Nullable
    StripedLink createLink(PeerConnection primary, PeerIdentity peer, long linkId, long peerLinkId) {
        PeerIdentity self = network.settings.self();
        if (poolIndex <= Network.FIRST_BULK_POOL
                || peer.site().equals(self.site())
                || HostAndPort.parse(peer.address())
                        .host()
                        .equals(HostAndPort.parse(self.address()).host())) {
            return null;
        }
        StripePolicy policy = poolIndex == Network.PROBE_POOL ? StripePolicy.PROBES : StripePolicy.DATA;
        var link = new StripedLink(this, policy, primary, peer.nodeId(), peerLinkId);
        linkById.put(linkId, link);
        return link;
    }

    /**
     * The link between two followers is idle until a failover gives it the traffic of the busiest link. Handshakes and slow
     * start would then take most of a second.
     */
    int computeStandbyStripeCount(int peerId) {
        int count = linkById.values().stream()
                        .mapToInt(StripedLink::getStripeCount)
                        .max()
                        .orElse(0)
                / STANDBY_STRIPE_DIVISOR;
        return count > 0 && poolIndex >= 0 && network.isReplicaPeer.test(peerId) ? count : 0;
    }

    void recordFrame(PeerIdentity sender) {
        if (poolIndex == Network.PROBE_POOL
                && !sender.site().equals(network.settings.self().site())) {
            network.healthySites.recordProbe(sender.site(), getRetransmissionRate(sender.nodeId()), System.nanoTime());
        }
    }

    RetransmissionRate getRetransmissionRate(int nodeId) {
        return retransmissionRateByNodeId.computeIfAbsent(
                nodeId, _ -> new RetransmissionRate(network.getRetransmissionRate(nodeId), System.nanoTime()));
    }

    @Nullable
    PeerConnection dialStripe(StripedLink link) {
        HostAndPort address = network.findAddress(link.peerId, 0);
        return address == null || !network.canOpenStripe() ? null : dialAddress(link.peerId, address, link);
    }

    private @Nullable PeerConnection openConnection(int nodeId) {
        HostAndPort address = network.findAddress(nodeId, attemptCountByNodeId.getAndIncrement(nodeId));
        if (address == null) {
            return null;
        }
        PeerConnection connection = dialAddress(nodeId, address, null);
        connectionByNodeId.put(nodeId, connection);
        return connection;
    }

    private PeerConnection dialAddress(int nodeId, HostAndPort address, @Nullable StripedLink link) {
        Channel channel = new EpollSocketChannel();
        configureChannel(channel);
        PeerConnection connection = PeerConnection.createDialed(this, channel, nodeId, link);
        if (link == null) {
            eventLoop.register(channel);
            startDial(channel, connection, address, (byte) poolIndex);
        } else {
            link.stripeThread.register(channel);
            link.stripeThread.execute(() -> startDial(channel, connection, address, (byte) link.peerLinkId));
        }
        return connection;
    }

    /** Must run on the channel's thread. A write from another one would bypass the TLS handler until that has been added. */
    private void startDial(Channel channel, PeerConnection connection, HostAndPort address, byte peerPool) {
        channel.write(Unpooled.wrappedBuffer(new byte[] {peerPool}));
        TcpSettings.Tls tls = network.settings.tls();
        if (tls != null) {
            channel.pipeline()
                    .addLast(tls.getClientContext()
                            .newHandler(channel.alloc(), address.host(), address.port(), network.handshakeExecutor));
        }
        connection.attachDialed();

        network.resolver
                .resolveAddress(address)
                .thenAcceptAsync(resolved -> connectChannel(channel, connection, resolved), channel.eventLoop());
    }

    private void connectChannel(Channel channel, PeerConnection connection, InetSocketAddress address) {
        if (address.isUnresolved()) {
            logWarning(address, new UnknownHostException(address.getHostString()));
            channel.close();
            return;
        }
        channel.connect(address).addListener(result -> {
            if (result.isSuccess()) {
                channel.flush();
            } else if (result.cause() instanceof ConnectTimeoutException) {
                connection.closeQuietly();
            } else {
                channel.close();
            }
        });
    }

    /** Leaves the socket buffers alone: setting a size turns off autotuning and is capped far below its limit. */
    static void configureChannel(Channel channel) {
        channel.config().setOption(ChannelOption.TCP_NODELAY, true);
        channel.config().setOption(EpollChannelOption.TCP_USER_TIMEOUT, TCP_USER_TIMEOUT_MILLIS);
        channel.config()
                .setConnectTimeoutMillis(CONNECT_TIMEOUT_MILLIS)
                .setWriteBufferWaterMark(SEND_QUEUE_BYTES)
                .setRecvByteBufAllocator(
                        new AdaptiveRecvByteBufAllocator(32 << 10, 32 << 10, 256 << 10).maxMessagesPerRead(16));
    }
}
