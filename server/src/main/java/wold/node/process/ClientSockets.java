package wold.node.process;

import io.netty.channel.IoEvent;
import io.netty.channel.IoHandler;
import io.netty.channel.IoRegistration;
import io.netty.channel.ManualIoEventLoop;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import java.lang.invoke.MethodHandles;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The epoll set of a loop's client connections. It is separate from that of the peers, so that a paced loop can wait for
 * a priority frame without waking for each request.
 */
final class ClientSockets implements EpollIoHandle {
    final ManualIoEventLoop eventLoop;
    private final ManualIoEventLoop peerEventLoop;
    private @Nullable FileDescriptor epollDescriptor;
    private @Nullable IoRegistration registration;

    ClientSockets(ManualIoEventLoop peerEventLoop) {
        this.peerEventLoop = peerEventLoop;
        eventLoop = new ManualIoEventLoop(null, executor -> {
            IoHandler handler = EpollIoHandler.newFactory().newHandler(executor);
            epollDescriptor = getEpollDescriptor(handler);
            return handler;
        });
    }

    /** Makes a ready client socket end a blocking poll of the peers' set. */
    void enableWakeUps() {
        registration = peerEventLoop.register(this).syncUninterruptibly().getNow();
        registration.submit(EpollIoOps.EPOLLIN);
    }

    void disableWakeUps() {
        Objects.requireNonNull(registration).cancel();
    }

    @Override
    public FileDescriptor fd() {
        return Objects.requireNonNull(epollDescriptor);
    }

    /** The iteration that follows polls {@link #eventLoop}. */
    @Override
    public void handle(IoRegistration readyRegistration, IoEvent event) {}

    /** {@link #eventLoop} owns the descriptor. */
    @Override
    public void close() {}

    /** Netty has no accessor for it. */
    private static FileDescriptor getEpollDescriptor(IoHandler handler) {
        try {
            return (FileDescriptor) MethodHandles.privateLookupIn(EpollIoHandler.class, MethodHandles.lookup())
                    .findVarHandle(EpollIoHandler.class, "epollFd", FileDescriptor.class)
                    .get(handler);
        } catch (ReflectiveOperationException exception) {
            throw new LinkageError("EpollIoHandler has no field epollFd", exception);
        }
    }
}
