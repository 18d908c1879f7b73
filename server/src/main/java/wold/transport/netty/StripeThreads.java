package wold.transport.netty;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;

/**
 * The threads that encrypt and write pieces. Under loss each piece of a few packets is a TLS record and a system call, which
 * would saturate a leader's loop (journal/packet-loss.md). A thread starts with its first stripe.
 */
final class StripeThreads {
    private static final int CORES_PER_THREAD = 4;
    private static final EventLoopGroup GROUP = new MultiThreadIoEventLoopGroup(
            Math.ceilDiv(Runtime.getRuntime().availableProcessors(), CORES_PER_THREAD),
            new DefaultThreadFactory("stripe", true),
            EpollIoHandler.newFactory());

    private StripeThreads() {}

    static EventLoop selectThread() {
        return GROUP.next();
    }
}
