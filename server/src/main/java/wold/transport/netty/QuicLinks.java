package wold.transport.netty;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.handler.codec.quic.EpollQuicUtils;
import io.netty.handler.codec.quic.QuicChannel;
import io.netty.handler.codec.quic.QuicChannelOption;
import io.netty.handler.codec.quic.QuicClientCodecBuilder;
import io.netty.handler.codec.quic.QuicCodecBuilder;
import io.netty.handler.codec.quic.QuicCongestionControlAlgorithm;
import io.netty.handler.codec.quic.QuicServerCodecBuilder;
import io.netty.handler.codec.quic.QuicSslContext;
import io.netty.handler.codec.quic.QuicSslContextBuilder;
import io.netty.handler.codec.quic.QuicStreamType;
import io.netty.handler.ssl.ClientAuth;
import java.io.File;
import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/** A prototype for measurements: the data of loop 0 travels on one QUIC stream per peer, with BBR. */
@SuppressWarnings("FutureReturnValueIgnored")
final class QuicLinks {
    private final ChannelFuture clientSocket;
    private final Set<Integer> dialingIds = new HashSet<>();

    QuicLinks(ConnectionPool pool, InetSocketAddress address, File key, File certificate, File ca) {
        QuicSslContext server = QuicSslContextBuilder.forServer(key, null, certificate)
                .trustManager(ca)
                .clientAuth(ClientAuth.REQUIRE)
                .applicationProtocols("wold")
                .build();
        QuicSslContext client = QuicSslContextBuilder.forClient()
                .keyManager(key, null, certificate)
                .trustManager(ca)
                .endpointIdentificationAlgorithm(null)
                .applicationProtocols("wold")
                .build();
        bindSocket(
                pool,
                address,
                configureCodec(new QuicServerCodecBuilder(), server)
                        .option(
                                QuicChannelOption.SEGMENTED_DATAGRAM_PACKET_ALLOCATOR,
                                EpollQuicUtils.newSegmentedAllocator(10))
                        .streamHandler(createInitializer(stream -> PeerConnection.attachAccepted(pool, stream)))
                        .build());
        clientSocket = bindSocket(
                pool,
                new InetSocketAddress(address.getAddress(), 0),
                configureCodec(new QuicClientCodecBuilder(), client).build());
    }

    void dialPeer(int nodeId, HostAndPort address, Consumer<Channel> onStream) {
        if (!dialingIds.add(nodeId)) {
            return;
        }
        QuicChannel.newBootstrap(clientSocket.channel())
                .handler(new ChannelInboundHandlerAdapter())
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, 2000)
                .option(QuicChannelOption.SEGMENTED_DATAGRAM_PACKET_ALLOCATOR, EpollQuicUtils.newSegmentedAllocator(10))
                .remoteAddress(address.resolveAddress())
                .connect()
                .addListener(result -> {
                    dialingIds.remove(nodeId);
                    if (result.getNow() instanceof QuicChannel channel) {
                        channel.createStream(QuicStreamType.BIDIRECTIONAL, createInitializer(onStream));
                    }
                });
    }

    private static <B extends QuicCodecBuilder<B>> B configureCodec(B builder, QuicSslContext context) {
        return builder.sslContext(context)
                .congestionControlAlgorithm(QuicCongestionControlAlgorithm.BBR)
                .maxSendUdpPayloadSize(1472)
                .maxRecvUdpPayloadSize(1472)
                .initialMaxData(64 << 20)
                .initialMaxStreamDataBidirectionalLocal(32 << 20)
                .initialMaxStreamDataBidirectionalRemote(32 << 20)
                .initialMaxStreamsBidirectional(4);
    }

    private static ChannelFuture bindSocket(ConnectionPool pool, InetSocketAddress address, ChannelHandler codec) {
        return new Bootstrap()
                .group(pool.eventLoop)
                .channel(EpollDatagramChannel.class)
                .option(ChannelOption.SO_RCVBUF, 4 << 20)
                .option(EpollChannelOption.MAX_DATAGRAM_PAYLOAD_SIZE, 1500)
                .option(ChannelOption.RECVBUF_ALLOCATOR, new FixedRecvByteBufAllocator(48_000).maxMessagesPerRead(256))
                .handler(codec)
                .bind(address);
    }

    private static ChannelHandler createInitializer(Consumer<Channel> onStream) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel stream) {
                onStream.accept(stream);
            }
        };
    }
}
