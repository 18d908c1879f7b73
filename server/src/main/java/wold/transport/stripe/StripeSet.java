package wold.transport.stripe;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The stripes of one link, which are its additional connections. Each has at most one piece in flight, so a lost packet
 * delays no other piece, and their number is the link's congestion window. It grows while pieces find no idle stripe, and
 * shrinks while round trips or retransmissions show a full queue in the network.
 */
final class StripeSet {
    private static final int MAX_PENDING_DIALS = 64;
    private static final int INITIAL_STRIPE_LIMIT = 4;
    /** The limit of the window, as a multiple of the packets that the link has recently sent per round trip. */
    private static final int WINDOW_GAIN = 4;

    /** A loss of 1% needs about this many stripes for each packet per round trip. */
    private static final double RESERVE_STRIPES_PER_PACKET = 0.8;

    private static final int RESERVE_DIALS_PER_CALL = 3;
    private static final double SMOOTHING_FACTOR = 1.0 / 32;
    private static final long CONGESTED_QUEUE_MICROS = 25_000;
    private static final double CONGESTED_RETRANSMISSION_RATE = 0.1;
    private static final long ADJUSTMENT_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
    private static final long CONGESTION_MEMORY_NANOS = SECONDS.toNanos(10);

    private final StripePolicy policy;
    private final RetransmissionRate rate;
    private final BooleanSupplier dialer;
    /** The least recently used stripe is first. */
    private final ArrayDeque<MeteredSocket> activeStripes = new ArrayDeque<>();

    private final ArrayDeque<MeteredSocket> spareStripes = new ArrayDeque<>();
    private int pendingDialCount;
    private long minRoundTripMicros;
    private double meanQueueMicros;
    private double meanPiecePackets = 1;
    private long growthResumeNanos;
    private long congestionNanos;

    StripeSet(
            StripePolicy policy, RetransmissionRate rate, BooleanSupplier dialer, long roundTripMicros, long nowNanos) {
        this.policy = policy;
        this.rate = rate;
        this.dialer = dialer;
        minRoundTripMicros = roundTripMicros;
        growthResumeNanos = nowNanos;
        congestionNanos = nowNanos - CONGESTION_MEMORY_NANOS;
    }

    void addStripe(StripeSocket socket, long nowNanos) {
        pendingDialCount--;
        activeStripes.addFirst(new MeteredSocket(socket, rate, nowNanos));
    }

    /** Returns false if the socket had not been added, so that its dial has failed. */
    boolean removeStripe(StripeSocket socket, long nowNanos) {
        if (activeStripes.removeIf(stripe -> stripe.socket.equals(socket))
                || spareStripes.removeIf(stripe -> stripe.socket.equals(socket))) {
            return true;
        }
        pendingDialCount--;
        growthResumeNanos = nowNanos + ADJUSTMENT_INTERVAL_NANOS;
        return false;
    }

    boolean wasRecentlyCongested(long nowNanos) {
        return nowNanos - congestionNanos < CONGESTION_MEMORY_NANOS;
    }

    /** Returns null if none is idle. */
    @Nullable
    MeteredSocket selectIdleStripe(int piecePackets, long nowNanos) {
        meanPiecePackets += (piecePackets - meanPiecePackets) * SMOOTHING_FACTOR;
        shrinkIfCongested(nowNanos);
        for (Iterator<MeteredSocket> iterator = activeStripes.iterator(); iterator.hasNext(); ) {
            MeteredSocket stripe = iterator.next();
            if (nowNanos - stripe.getWriteNanos() < MICROSECONDS.toNanos(minRoundTripMicros)) {
                break;
            }
            if (stripe.isIdle(nowNanos, MICROSECONDS.toNanos(minRoundTripMicros))) {
                iterator.remove();
                activeStripes.add(stripe);
                StripeSocket.State state = stripe.getLastState();
                minRoundTripMicros = Math.min(minRoundTripMicros, state.roundTripMicros());
                meanQueueMicros += (state.roundTripMicros() - minRoundTripMicros - meanQueueMicros) * SMOOTHING_FACTOR;
                return stripe;
            }
        }

        return null;
    }

    /**
     * Opens a few of the stripes that a sudden loss would need, because hundreds of handshakes at once take seconds.
     * Returns false if the link has too little traffic to need any.
     */
    boolean maintainReserve() {
        double reserveCount = Math.min(policy.maxStripeCount, RESERVE_STRIPES_PER_PACKET * getPacketsPerRoundTrip());
        if (reserveCount < INITIAL_STRIPE_LIMIT) {
            return false;
        }
        openStripes((int) reserveCount, RESERVE_DIALS_PER_CALL);
        return true;
    }

    void openStripes(int targetCount, int maxDialCount) {
        int missingCount = targetCount - activeStripes.size() - spareStripes.size() - pendingDialCount;
        for (int remaining = Math.min(maxDialCount, missingCount); remaining > 0 && dialStripe(); ) {
            remaining--;
        }
    }

    void growWindow(long waitingPacketCount, long nowNanos) {

        if (nowNanos - growthResumeNanos < 0) {
            return;
        }
        double limit = Math.min(
                policy.maxStripeCount,
                INITIAL_STRIPE_LIMIT + WINDOW_GAIN * getPacketsPerRoundTrip() / meanPiecePackets);
        double targetCount = Math.min(limit, activeStripes.size() + 1 + waitingPacketCount / meanPiecePackets);
        if (wasRecentlyCongested(nowNanos)) {
            // All the spare stripes at once would refill the network's queue with several round trips.
            targetCount = Math.min(targetCount, activeStripes.size() + getAdjustmentCount());
            growthResumeNanos = nowNanos + ADJUSTMENT_INTERVAL_NANOS;
        }
        while (activeStripes.size() + pendingDialCount + 1 <= targetCount) {
            if (!spareStripes.isEmpty()) {
                activeStripes.addFirst(spareStripes.pop());
            } else if (!dialStripe()) {
                return;
            }
        }
    }

    private int getAdjustmentCount() {
        return 1 + activeStripes.size() / 8;
    }

    private boolean dialStripe() {
        boolean hasDialed = pendingDialCount < MAX_PENDING_DIALS && dialer.getAsBoolean();
        pendingDialCount += hasDialed ? 1 : 0;
        return hasDialed;
    }

    private double getPacketsPerRoundTrip() {
        return rate.getPacketsPerSecond() * minRoundTripMicros / SECONDS.toMicros(1);
    }

    private void shrinkIfCongested(long nowNanos) {

        if (!policy.yieldsToCongestion
                || nowNanos - congestionNanos < ADJUSTMENT_INTERVAL_NANOS
                || (meanQueueMicros < CONGESTED_QUEUE_MICROS && rate.getRecentRate() < CONGESTED_RETRANSMISSION_RATE)) {
            return;
        }
        congestionNanos = nowNanos;
        growthResumeNanos = nowNanos + ADJUSTMENT_INTERVAL_NANOS;
        for (int remaining = Math.min(activeStripes.size(), getAdjustmentCount()); remaining > 0; remaining--) {
            spareStripes.push(activeStripes.removeLast());
        }
        if (activeStripes.isEmpty()) {
            // A delay that remains without stripes belongs to the route.
            minRoundTripMicros += (long) meanQueueMicros;
            meanQueueMicros = 0;
        }
    }
}
