package wold.transport.stripe;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;

class MeteredSocketTest implements StripeSocket {
    private State state = new State(0, 10, 0, 0, 1_000, 100);
    private final RetransmissionRate peerRate = new RetransmissionRate(null, 0);
    private final MeteredSocket socket = new MeteredSocket(this, new RetransmissionRate(peerRate, 0), 0);

    @Test
    void reportsNoLossForRetransmissionsThatThePeerGotTwice() {
        socket.recordWrite(4_000_000);
        sampleCounts(1_000_000, 8, 3);
        assertThat(peerRate.getSustainedRate(1_000_000)).isCloseTo(0.00075, within(0.00001));

        sampleCounts(2_000_000, 8, 8);

        assertThat(peerRate.getSustainedRate(2_000_000)).isZero();
    }

    private void sampleCounts(long nowNanos, long retransmissionCount, long spuriousCount) {
        state = new State(0, 10, retransmissionCount, spuriousCount, 1_000, 100);
        var _ = socket.sampleState(nowNanos);
    }

    @Override
    public State readState() {
        return state;
    }

    @Override
    public void writePiece(byte[] piece) {
        throw new UnsupportedOperationException();
    }
}
