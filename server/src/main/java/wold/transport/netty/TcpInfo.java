package wold.transport.netty;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.netty.channel.unix.UnixChannel;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** A reusable copy of Linux's {@code tcp_info}. Netty's ends before {@code tcpi_dsack_dups}. */
final class TcpInfo {
    private static final int IPPROTO_TCP = 6;
    private static final int TCP_INFO = 11;

    private static final int CA_STATE_OFFSET = 1;
    private static final int RTO_OFFSET = 8;
    private static final int SND_MSS_OFFSET = 16;
    private static final int UNACKED_OFFSET = 24;
    private static final int LAST_DATA_SENT_OFFSET = 44;
    private static final int RTT_OFFSET = 68;
    private static final int SND_CWND_OFFSET = 80;
    private static final int TOTAL_RETRANS_OFFSET = 100;
    private static final int DSACK_DUPS_OFFSET = 216;

    @SuppressWarnings("restricted")
    private static final MethodHandle GETSOCKOPT = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("getsockopt"),
                    FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS, ADDRESS),
                    Linker.Option.critical(true));

    private final MemorySegment fields = MemorySegment.ofArray(new int[DSACK_DUPS_OFFSET / Integer.BYTES + 1]);
    private final MemorySegment length = MemorySegment.ofArray(new int[] {(int) fields.byteSize()});

    /** Returns false if the socket is closed, which another thread can do during the call. */
    boolean readFrom(UnixChannel channel) {
        try {
            return (int) GETSOCKOPT.invokeExact(channel.fd().intValue(), IPPROTO_TCP, TCP_INFO, fields, length) == 0
                    && channel.isOpen();
        } catch (Throwable e) {
            throw new AssertionError("cannot call getsockopt for channel=" + channel, e);
        }
    }

    int getCongestionState() {
        return fields.get(JAVA_BYTE, CA_STATE_OFFSET);
    }

    long getTimeoutMicros() {
        return getField(RTO_OFFSET);
    }

    long getPacketBytes() {
        return getField(SND_MSS_OFFSET);
    }

    long getUnacknowledgedPackets() {
        return getField(UNACKED_OFFSET);
    }

    long getIdleMillis() {
        return getField(LAST_DATA_SENT_OFFSET);
    }

    long getRoundTripMicros() {
        return getField(RTT_OFFSET);
    }

    long getWindowPackets() {
        return getField(SND_CWND_OFFSET);
    }

    long getRetransmissionCount() {
        return getField(TOTAL_RETRANS_OFFSET);
    }

    long getSpuriousRetransmissionCount() {
        return getField(DSACK_DUPS_OFFSET);
    }

    private long getField(int offset) {
        return Integer.toUnsignedLong(fields.get(JAVA_INT, offset));
    }
}
