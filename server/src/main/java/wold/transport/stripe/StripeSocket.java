package wold.transport.stripe;

/** One TCP connection of a link. */
public interface StripeSocket {
    /** Linux starts with this congestion window, and returns to it after an idle period. */
    int INITIAL_WINDOW_PACKETS = 10;

    /**
     * The kernel's view of the connection.
     *
     * @param freePackets the unused part of the congestion window
     * @param retransmissionCount the total since the connection was opened
     * @param spuriousCount those of them that the peer has reported as duplicates
     */
    record State(
            long unacknowledgedPackets,
            long freePackets,
            long retransmissionCount,
            long spuriousCount,
            int packetBytes,
            long roundTripMicros) {}

    State readState();

    void writePiece(byte[] piece);
}
