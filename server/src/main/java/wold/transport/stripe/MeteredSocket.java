package wold.transport.stripe;

import static java.util.concurrent.TimeUnit.SECONDS;

/** A socket whose packets and retransmissions count toward its link's {@link RetransmissionRate}. */
final class MeteredSocket {
    /** Older retransmissions say nothing about the link's present state. */
    private static final long MAX_SAMPLE_AGE_NANOS = SECONDS.toNanos(2);

    final StripeSocket socket;
    private final RetransmissionRate rate;
    private StripeSocket.State state;
    private long sampleNanos;
    private long writeNanos;
    private long writeRetransmissionCount;
    private long unsampledPacketCount;

    MeteredSocket(StripeSocket socket, RetransmissionRate rate, long nowNanos) {
        this.socket = socket;
        this.rate = rate;
        state = socket.readState();
        sampleNanos = nowNanos;
        writeNanos = nowNanos - MAX_SAMPLE_AGE_NANOS;
    }

    StripeSocket.State getLastState() {
        return state;
    }

    StripeSocket.State sampleState(long nowNanos) {
        StripeSocket.State previous = state;
        state = socket.readState();
        long retransmissionCount = Math.max(0, state.retransmissionCount() - previous.retransmissionCount());
        if (unsampledPacketCount + retransmissionCount > 0 && nowNanos - sampleNanos < MAX_SAMPLE_AGE_NANOS) {
            rate.recordPackets(nowNanos, unsampledPacketCount, retransmissionCount);
        }
        if (state.spuriousCount() > previous.spuriousCount() && nowNanos - sampleNanos < MAX_SAMPLE_AGE_NANOS) {
            rate.recordSpuriousRetransmissions(state.spuriousCount() - previous.spuriousCount());
        }
        unsampledPacketCount = 0;
        sampleNanos = nowNanos;
        return state;
    }

    int countPackets(int length) {
        return Math.ceilDiv(length, state.packetBytes());
    }

    void recordWrite(int length) {
        unsampledPacketCount += countPackets(length);
    }

    long getWriteNanos() {
        return writeNanos;
    }

    /**
     * Reading the state is a system call, and a stripe with a loss stays busy for several round trips. So a busy socket is
     * read once for each {@code nowNanos}, and only twice per round trip once it has retransmitted.
     */
    boolean isIdle(long nowNanos, long roundTripNanos) {
        long backoffNanos = state.retransmissionCount() > writeRetransmissionCount ? roundTripNanos / 2 : 0;
        return (nowNanos - sampleNanos > backoffNanos || state.unacknowledgedPackets() == 0)
                && sampleState(nowNanos).unacknowledgedPackets() == 0
                && state.freePackets() > 0;
    }

    void writePiece(byte[] piece, long nowNanos) {
        writeNanos = nowNanos;
        writeRetransmissionCount = state.retransmissionCount();
        recordWrite(piece.length);
        socket.writePiece(piece);
    }
}
