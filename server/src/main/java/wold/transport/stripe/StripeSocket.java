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
     */
    record State(
            long unacknowledgedPackets,
            long freePackets,
            long retransmissionCount,
            int packetBytes,
            long roundTripMicros) {}

    State readState();

    void writePiece(byte[] piece);
}
