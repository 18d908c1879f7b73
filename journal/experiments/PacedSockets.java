import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.*;
import io.netty.channel.epoll.*;
import io.netty.channel.uring.*;
import io.netty.handler.ssl.*;
import io.netty.handler.ssl.util.SelfSignedCertificate;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.util.ArrayDeque;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * The CPU time of a loop with a period of 3 ms for each message that it reads and answers over loopback. Arguments: epoll,
 * io_uring or io_uring-ring (multishot reads into a buffer ring); NONE, OPENSSL or JDK; clients or peers; the port.
 */
public class PacedSockets {
    record Answer(Channel channel, long dueNanos) {}

    public static void main(String[] arguments) throws Exception {
        boolean isEpoll = arguments[0].equals("epoll");
        boolean hasRing = arguments[0].equals("io_uring-ring");
        boolean hasClients = arguments[2].equals("clients");
        int port = Integer.parseInt(arguments[3]);
        int requestBytes = hasClients ? 1_900 : 6_000;
        int responseBytes = hasClients ? 200 : 6_000;
        SslContext serverTls = null;
        SslContext clientTls = null;
        if (!arguments[1].equals("NONE")) {
            var certificate = new SelfSignedCertificate("localhost", "EC", 256);
            serverTls = SslContextBuilder.forServer(certificate.key(), certificate.cert())
                    .sslProvider(SslProvider.valueOf(arguments[1]))
                    .build();
            clientTls = SslContextBuilder.forClient()
                    .trustManager(certificate.cert())
                    .endpointIdentificationAlgorithm(null)
                    .build();
        }

        var config = new IoUringIoHandlerConfig();
        if (hasRing) {
            config.setBufferRingConfig(IoUringBufferRingConfig.builder()
                    .bufferGroupId((short) 1)
                    .bufferRingSize((short) 128)
                    .batchSize(64)
                    .allocator(new IoUringFixedBufferRingAllocator(8_192))
                    .build());
        }
        var loop = new ManualIoEventLoop(null, isEpoll ? EpollIoHandler.newFactory() : IoUringIoHandler.newFactory(config));
        var answers = new ArrayDeque<Answer>();
        var thread = new FastThreadLocalThread(() -> runLoop(loop, answers, responseBytes, String.join(" ", arguments)));
        loop.setOwningThread(thread);
        thread.start();
        long delayNanos = hasClients ? 45_000_000 : 0;
        new ServerBootstrap()
                .group(loop)
                .channel(isEpoll ? EpollServerSocketChannel.class : IoUringServerSocketChannel.class)
                .childOption(IoUringChannelOption.IO_URING_BUFFER_GROUP_ID, hasRing ? (short) 1 : null)
                .childHandler(createHandler(
                        serverTls, requestBytes, channel -> answers.add(new Answer(channel, System.nanoTime() + delayNanos))))
                .bind(InetAddress.getLoopbackAddress(), port)
                .sync();
        var client = new Bootstrap()
                .group(new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory()))
                .channel(EpollSocketChannel.class)
                .handler(createHandler(clientTls, responseBytes, channel -> sendMessage(channel, requestBytes)));
        for (int index = 0; index < (hasClients ? 1_000 : 12); index++) {
            sendMessage(client.connect(InetAddress.getLoopbackAddress(), port).sync().channel(), requestBytes);
            Thread.sleep(2);
        }
    }

    static void runLoop(ManualIoEventLoop loop, ArrayDeque<Answer> answers, int responseBytes, String label) {
        double micros = 0;
        // The first period is the warm-up.
        for (long seconds : new long[] {10, 4}) {
            long startCpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            long messageCount = 0;
            for (long endNanos = System.nanoTime() + seconds * 1_000_000_000; System.nanoTime() < endNanos; ) {
                long startNanos = System.nanoTime();
                loop.runNow();
                for (; !answers.isEmpty() && answers.peek().dueNanos() <= System.nanoTime(); messageCount++) {
                    sendMessage(answers.remove().channel(), responseBytes);
                }
                if (!label.startsWith("epoll")) {
                    // Submits the writes.
                    loop.runNow();
                }
                LockSupport.parkNanos(startNanos + 3_000_000 - System.nanoTime());
            }
            micros = (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startCpuNanos) / 1e3 / messageCount;
        }
        System.out.printf("%s: %.1f us%n", label, micros);
        System.exit(0);
    }

    static void sendMessage(Channel channel, int byteCount) {
        channel.writeAndFlush(channel.alloc().ioBuffer(byteCount).writerIndex(byteCount));
    }

    static ChannelHandler createHandler(SslContext tls, int messageBytes, Consumer<Channel> onMessage) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                if (tls != null) {
                    channel.pipeline().addLast(tls.newHandler(channel.alloc()));
                }
                channel.pipeline().addLast(new SimpleChannelInboundHandler<ByteBuf>() {
                    int receivedBytes;

                    @Override
                    protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
                        for (receivedBytes += input.readableBytes(); receivedBytes >= messageBytes; receivedBytes -= messageBytes) {
                            onMessage.accept(channel);
                        }
                    }
                });
            }
        };
    }
}
