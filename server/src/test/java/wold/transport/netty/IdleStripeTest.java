package wold.transport.netty;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.handler.timeout.IdleStateEvent;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import wold.runtime.Network;

/** The stripes of a link between two addresses close on their own thread, while the link's loop selects them for pieces. */
@Timeout(60)
class IdleStripeTest implements Network.Receiver {
    private static final byte[] LARGE_FRAME = new byte[8 << 20];

    private final EventLoopGroup loops = new MultiThreadIoEventLoopGroup(2, EpollIoHandler.newFactory());
    private final BlockingQueue<byte[]> frames = new LinkedBlockingQueue<>();
    private TcpNetwork sender;
    private EventLoop senderLoop;
    private StripedLink link;

    @Override
    public void receiveFrame(int senderId, byte[] frame) {
        frames.add(frame);
    }

    @Override
    public void onConnectionFailed(int nodeId) {}

    @BeforeEach
    void openStripes() throws Exception {
        senderLoop = loops.next();
        sender = startNetwork(1, senderLoop);
        sender.registerPeer(2, startNetwork(2, loops.next()).settings.self().address());
        do {
            sendFrame(LARGE_FRAME);
            frames.take();
            // The first frame can arrive before the sender has read the handshake that creates its link.
            link = senderLoop
                    .submit(() -> sender.getPool(0).linkById.values().stream()
                            .findFirst()
                            .orElse(null))
                    .get();
        } while (link == null || listStripes().size() < 4);
    }

    @AfterEach
    void stopLoops() {
        loops.shutdownGracefully(0, 1, SECONDS).syncUninterruptibly();
    }

    @Test
    void deliversAFrameWhoseStripesTimeOutBeforeTheyWriteItsPieces() throws Exception {
        sendFrameBefore(stripe -> stripe.userEventTriggered(null, IdleStateEvent.ALL_IDLE_STATE_EVENT));

        assertThat(frames.poll(20, SECONDS)).isNotNull();
    }

    @Test
    void deliversLaterFramesAfterStripesHaveClosedWithPieces() throws Exception {
        sendFrameBefore(PeerConnection::closeQuietly);

        byte[] frame = null;
        for (int count = 0; count < 200 && (frame == null || frame.length > 1); count++) {
            sendFrame(new byte[1]);
            frame = frames.poll(100, MILLISECONDS);
        }
        assertThat(frame).hasSize(1);
    }

    @Test
    void keepsItsLinkWhenIdleStripesClose() throws Exception {
        while (!listStripes().isEmpty()) {
            List<PeerConnection> stripes = listStripes();
            link.stripeThread
                    .submit(() -> stripes.forEach(
                            stripe -> stripe.userEventTriggered(null, IdleStateEvent.ALL_IDLE_STATE_EVENT)))
                    .get();
        }
        sendFrame(LARGE_FRAME);

        assertThat(frames.poll(20, SECONDS)).isNotNull();
        assertThat(link.primary.isOpen()).isTrue();
    }

    /** Runs {@code action} on the stripes' thread after the link has queued pieces, and before that thread writes them. */
    private void sendFrameBefore(Consumer<PeerConnection> action) throws Exception {
        // Lets the stripes connect and become idle. A lossy link then sends all pieces of a small frame on them.
        Thread.sleep(500);
        senderLoop
                .submit(() ->
                        sender.getPool(0).getRetransmissionRate(2).recordPackets(System.nanoTime(), 100_000, 2_000))
                .get();
        List<PeerConnection> stripes = listStripes();
        var queued = new CompletableFuture<Void>();
        link.stripeThread.execute(() -> {
            queued.join();
            stripes.forEach(action);
        });
        try {
            sendFrame(new byte[100]);
        } finally {
            queued.complete(null);
        }
    }

    private void sendFrame(byte[] frame) throws Exception {
        senderLoop.submit(() -> sender.sendFrame(0, 2, frame, frame.length)).get();
    }

    private List<PeerConnection> listStripes() throws Exception {
        return senderLoop.submit(link::listStripes).get();
    }

    private TcpNetwork startNetwork(int nodeId, EventLoop loop) throws InterruptedException {
        String host = "127.0.0." + nodeId;
        var network = new AtomicReference<TcpNetwork>();
        Channel listener = new ServerBootstrap()
                .group(loop)
                .channel(EpollServerSocketChannel.class)
                .handler(new ChannelInboundHandlerAdapter() {
                    @Override
                    public void channelRead(ChannelHandlerContext context, Object channel) {
                        network.get().acceptConnection((Channel) channel);
                    }
                })
                .childHandler(new ChannelInboundHandlerAdapter())
                .bind(host, 0)
                .sync()
                .channel();
        String address = host + ":" + ((InetSocketAddress) listener.localAddress()).getPort();
        var self = new PeerIdentity(nodeId, "node" + nodeId, "site" + nodeId, address);
        network.set(new TcpNetwork(
                new TcpSettings("cluster", self, null, new InjectedConditions(Map.of())), List.of(loop), List.of()));
        network.get().setReceiver(this);
        return network.get();
    }
}
