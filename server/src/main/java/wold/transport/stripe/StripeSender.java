package wold.transport.stripe;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.function.BooleanSupplier;

/**
 * One direction of a link between sites. On a healthy link, each frame goes directly to the primary connection. A frame
 * that exceeds that connection's congestion window, or that a loss is likely to delay, is queued instead. The queue is
 * sent in {@link Block}s, whose pieces travel on a {@link StripeSet}, with as much parity as the measured loss needs.
 * See journal/packet-loss.md. Only the link's thread may call it.
 */
public final class StripeSender {
    private static final long MAX_QUEUED_BYTES = 32L << 20;
    /** A piece with its headers fits one TLS record. */
    private static final int MAX_PIECE_BYTES = 16 << 10;
    /** The headers of the piece, its frame and its TLS record. */
    private static final int PIECE_OVERHEAD_BYTES = 64;

    private static final int MIN_PIECE_PACKETS = 2;
    /** Fewer pieces would cost more bandwidth, and more pieces more system calls. */
    private static final int MIN_PIECES_PER_PARITY = 3;
    /** Reno's mean window is 1.22 / sqrt(lossRate) packets, and it rarely falls below a quarter of that. */
    private static final double PIECE_WINDOW_FACTOR = 0.3;
    /** A loss delays its own piece, and sometimes the stripe's next one, which exceeds the reduced window. */
    private static final double DELAYS_PER_LOSS = 1.5;

    /** A small block needs as much parity as data, so frames wait this long to share one. */
    private static final long MIN_SMALL_BLOCK_INTERVAL_NANOS = 2_000_000;

    /**
     * After this many packets, a healthy link sends one block with parity. That keeps its stripes open in firewalls, and
     * their code compiled at both ends.
     */
    private static final int KEEPALIVE_INTERVAL_PACKETS = 1000;

    private static final int KEEPALIVE_PARITY_COUNT = 2;
    private static final int STANDBY_DIALS_PER_CALL = 8;

    private final StripePolicy policy;
    private final RetransmissionRate rate;
    private final MeteredSocket primary;
    private final StripeSet stripes;
    private final ArrayDeque<ByteBuffer> queuedFrames = new ArrayDeque<>();
    private final ArrayDeque<byte[]> unsentPieces = new ArrayDeque<>();
    private boolean blockHasParity;
    private boolean isKeepaliveDue;
    private int directPacketCount;
    private long blockNanos;
    private long queuedBytes;
    private long nextSequence;
    private long nextDirectSequence;

    /** If {@code dialer} returns true, the caller later passes a new socket to {@link #addStripe} or {@link #removeStripe}. */
    public StripeSender(
            StripePolicy policy,
            RetransmissionRate rate,
            StripeSocket primarySocket,
            BooleanSupplier dialer,
            long nowNanos) {
        this.policy = policy;
        this.rate = rate;
        primary = new MeteredSocket(primarySocket, rate, nowNanos);
        stripes = new StripeSet(policy, rate, dialer, primary.getLastState().roundTripMicros(), nowNanos);
    }

    /** Returns true if the caller must now write the frame to the primary connection, and false if it must queue it. */
    public boolean beginDirectFrame(int length, long nowNanos) {
        if (hasBacklog()
                || primary.sampleState(nowNanos).freePackets() < primary.countPackets(length)
                || needsParity(getParityLossRate(nowNanos))) {
            return false;
        }
        directPacketCount += primary.countPackets(length);
        if (directPacketCount >= KEEPALIVE_INTERVAL_PACKETS) {
            directPacketCount = 0;
            isKeepaliveDue = stripes.maintainReserve();
            if (isKeepaliveDue) {
                return false;
            }
        }
        if (nextDirectSequence != nextSequence) {
            primary.writePiece(new PieceHeader(nextSequence, 0, 1, 0).allocatePiece(), nowNanos);
        }
        nextDirectSequence = ++nextSequence;
        primary.recordWrite(length);
        return true;
    }

    /** Counts the frames that the primary connection carried before this sender was created. */
    public void skipDirectFrames(long frameCount) {
        nextSequence += frameCount;
        nextDirectSequence = nextSequence;
    }

    public void queueFrame(byte[] frame) {
        queuedFrames.add(ByteBuffer.wrap(frame));
        queuedBytes += frame.length;
    }

    public boolean isQueueFull() {
        return queuedBytes >= MAX_QUEUED_BYTES;
    }

    /** Returns whether {@link #sendPieces} must be called again soon. */
    public boolean hasBacklog() {
        return queuedBytes > 0 || !unsentPieces.isEmpty();
    }

    public void sendPieces(long nowNanos) {
        while (hasBacklog()) {
            if (unsentPieces.isEmpty()) {
                if (blockHasParity
                        && queuedBytes < MAX_PIECE_BYTES
                        && nowNanos - blockNanos < MIN_SMALL_BLOCK_INTERVAL_NANOS) {
                    return;
                }
                encodeBlock(nowNanos);
            }
            if (!sendPiece(unsentPieces.element(), nowNanos)) {
                long waitingBytes = queuedBytes + (long) unsentPieces.size() * unsentPieces.element().length;
                stripes.growWindow(waitingBytes / primary.getLastState().packetBytes(), nowNanos);
                return;
            }
            unsentPieces.remove();
        }
    }

    /** Dials a few stripes if the link has fewer than {@code targetCount}. */
    public void openStripes(int targetCount) {
        stripes.openStripes(targetCount, STANDBY_DIALS_PER_CALL);
    }

    public void addStripe(StripeSocket socket, long nowNanos) {
        stripes.addStripe(socket, nowNanos);
    }

    /** Returns whether the closed socket may have carried pieces. */
    public boolean removeStripe(StripeSocket socket, long nowNanos) {
        return stripes.removeStripe(socket, nowNanos);
    }

    private boolean sendPiece(byte[] piece, long nowNanos) {
        int packetCount = primary.countPackets(piece.length);
        boolean usesPrimary = !blockHasParity && primary.sampleState(nowNanos).freePackets() > 0;
        if (usesPrimary) {
            // The primary's window grows only while it is full, so it gets a copy of a piece that exceeds it.
            primary.writePiece(piece, nowNanos);
            if (primary.getLastState().freePackets() >= packetCount) {
                return true;
            }
        }
        MeteredSocket stripe = stripes.selectIdleStripe(packetCount, nowNanos);
        if (stripe != null) {
            stripe.writePiece(piece, nowNanos);
            return true;
        }
        stripes.growWindow(packetCount, nowNanos);
        if (blockHasParity && primary.sampleState(nowNanos).freePackets() > 0) {
            primary.writePiece(piece, nowNanos);
            return true;
        }
        return usesPrimary;
    }

    private void encodeBlock(long nowNanos) {
        int maxPiecePackets = Math.clamp(
                (long) Math.ceil(PIECE_WINDOW_FACTOR / Math.sqrt(rate.getExpectedRate())),
                MIN_PIECE_PACKETS,
                StripeSocket.INITIAL_WINDOW_PACKETS);
        int maxBodyBytes = Math.min(
                        MAX_PIECE_BYTES,
                        maxPiecePackets * primary.getLastState().packetBytes())
                - PIECE_OVERHEAD_BYTES;
        byte[] content = dequeueBytes((int) Math.min(queuedBytes, (long) maxBodyBytes * ErasureCode.MAX_DATA_PIECES));
        int minDataCount = isKeepaliveDue || needsParity(getParityLossRate(nowNanos))
                ? Math.min(MIN_PIECES_PER_PARITY, primary.countPackets(content.length) / MIN_PIECE_PACKETS)
                : 1;
        int dataCount = Math.max(minDataCount, Math.ceilDiv(content.length, maxBodyBytes));
        int piecePackets = primary.countPackets(Math.ceilDiv(content.length, dataCount));
        int parityCount = isKeepaliveDue
                ? KEEPALIVE_PARITY_COUNT
                : computeParityCount(dataCount, piecePackets, getParityLossRate(nowNanos));
        isKeepaliveDue = false;
        blockHasParity = parityCount > 0;
        blockNanos = nowNanos;
        Collections.addAll(unsentPieces, Block.encodePieces(nextSequence++, content, dataCount, parityCount));
    }

    private byte[] dequeueBytes(int length) {
        byte[] content = new byte[length];
        for (int offset = 0; offset < length; ) {
            ByteBuffer frame = queuedFrames.element();
            int count = Math.min(frame.remaining(), length - offset);
            frame.get(content, offset, count);
            offset += count;
            if (!frame.hasRemaining()) {
                queuedFrames.remove();
            }
        }
        queuedBytes -= length;
        return content;
    }

    /** Parity would increase a loss that congestion causes. */
    private double getParityLossRate(long nowNanos) {
        return stripes.wasRecentlyCongested(nowNanos) ? 0 : DELAYS_PER_LOSS * rate.getExpectedRate();
    }

    private boolean needsParity(double lossRate) {
        return lossRate > policy.residualLossRate;
    }

    /** Returns the least count with which blocks wait for a retransmission no more often than the policy allows. */
    private int computeParityCount(int dataCount, int piecePackets, double lossRate) {
        double maxStallProbability = policy.residualLossRate * piecePackets * dataCount;
        // A bound on the probability that over parityCount pieces are delayed.
        double stallProbability = lossRate * piecePackets * dataCount;
        int parityCount = 0;
        while (stallProbability > maxStallProbability
                && parityCount < Math.min(dataCount + 1, ErasureCode.MAX_PARITY_PIECES)) {
            parityCount++;
            stallProbability *= lossRate * piecePackets * (dataCount + parityCount) / (parityCount + 1);
        }
        return parityCount;
    }
}
