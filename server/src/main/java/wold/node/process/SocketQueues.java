package wold.node.process;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.netty.channel.Channel;
import io.netty.channel.unix.UnixChannel;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import wold.runtime.Invariants;
import wold.storage.file.Libc;

/** The lengths of a socket's queues in the kernel, which Netty does not report. Only an open channel's loop may call it. */
public final class SocketQueues {
    private static final long FIONREAD = 0x541B;
    private static final long SIOCOUTQ = 0x5411;
    private static final int IPPROTO_TCP = 6;
    private static final int TCP_INFO = 11;
    /** The index of {@code tcpi_unacked} among the integers of {@code tcp_info}. A listener reports its queue there. */
    private static final int ACCEPT_QUEUE_INDEX = 6;

    private static final MethodHandle IOCTL = Libc.linkFunction(
            "ioctl",
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS),
            Linker.Option.firstVariadicArg(2),
            Linker.Option.critical(true));
    private static final MethodHandle GETSOCKOPT = Libc.linkFunction(
            "getsockopt",
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS, ADDRESS),
            Linker.Option.critical(true));

    private SocketQueues() {}

    public static int countUnreadBytes(Channel connection) {
        return readQueueLength(connection, FIONREAD);
    }

    public static int countUnacknowledgedBytes(Channel connection) {
        return readQueueLength(connection, SIOCOUTQ);
    }

    private static int readQueueLength(Channel connection, long request) {
        int[] byteCount = new int[1];
        int status;
        try {
            status = (int) IOCTL.invokeExact(getDescriptor(connection), request, MemorySegment.ofArray(byteCount));
        } catch (Throwable e) {
            throw new AssertionError("cannot call ioctl for channel=" + connection, e);
        }
        checkStatus(status, connection);
        return byteCount[0];
    }

    static int countUnacceptedConnections(Channel listener) {
        int[] tcpInfo = new int[ACCEPT_QUEUE_INDEX + 1];
        int status;
        try {
            status = (int) GETSOCKOPT.invokeExact(
                    getDescriptor(listener),
                    IPPROTO_TCP,
                    TCP_INFO,
                    MemorySegment.ofArray(tcpInfo),
                    MemorySegment.ofArray(new int[] {tcpInfo.length * Integer.BYTES}));
        } catch (Throwable e) {
            throw new AssertionError("cannot call getsockopt for channel=" + listener, e);
        }
        checkStatus(status, listener);
        return tcpInfo[ACCEPT_QUEUE_INDEX];
    }

    private static int getDescriptor(Channel channel) {
        return ((UnixChannel) channel).fd().intValue();
    }

    private static void checkStatus(int status, Channel channel) {
        if (status != 0) {
            throw Invariants.createViolation("cannot read the queue length of channel=%s: status=%d", channel, status);
        }
    }
}
