package wold.transport.stripe;

import org.jspecify.annotations.Nullable;

/** The share of the recent packets to one peer that TCP has retransmitted. It outlives connections. Any thread may call it. */
public final class RetransmissionRate {
    /** A healthy link has occasional spurious retransmissions. */
    private static final int IGNORED_RETRANSMISSIONS = 2;

    private static final double RECENT_DECAY_NANOS = 1e9;
    private static final double SUSTAINED_DECAY_NANOS = 10e9;

    /** A lost acknowledgement causes a retransmission too, so this is a loss of about 11% in each direction. */
    private static final double UNUSABLE_RATE = 0.2;

    private static final double USABLE_RATE = 0.05;
    /** More than one connection retransmits during an outage. */
    private static final int MIN_UNUSABLE_RETRANSMISSIONS = 10;

    private static final double ONSET_DECAY_NANOS = 0.1e9;
    /** The retransmissions after a short outage end sooner. */
    private static final long MIN_COLLAPSE_NANOS = 150_000_000;
    /** The time that probes need to confirm a collapse. */
    private static final long COLLAPSE_HOLD_NANOS = 5_000_000_000L;
    /** Bounds the harm of a congested link whose collapses the probes do not confirm. */
    private static final long MIN_COLLAPSE_INTERVAL_NANOS = 60_000_000_000L;

    private static final class DecayingCounts {
        double packetCount;
        double retransmissionCount;
        double spuriousCount;

        void addSample(double decayFactor, long newPacketCount, long newRetransmissionCount) {
            packetCount = packetCount * decayFactor + newPacketCount;
            retransmissionCount = retransmissionCount * decayFactor + newRetransmissionCount;
            spuriousCount *= decayFactor;
        }

        double computeRate() {
            return computeRate(retransmissionCount);
        }

        double computeRate(double count) {
            return Math.clamp((count - IGNORED_RETRANSMISSIONS) / Math.max(1, packetCount), 0, 1);
        }
    }

    private final DecayingCounts onset = new DecayingCounts();
    private final DecayingCounts recent = new DecayingCounts();
    private final DecayingCounts sustained = new DecayingCounts();
    private final @Nullable RetransmissionRate peerRate;
    private long sampleNanos;
    private boolean isUnusable;
    private boolean isCollapsing;
    private long collapseStartNanos;
    private volatile long collapseNanos;

    /** {@code peerRate} gets the samples of all links to the same peer, so a link with few packets learns of a loss too. */
    public RetransmissionRate(@Nullable RetransmissionRate peerRate, long nowNanos) {
        this.peerRate = peerRate;
        sampleNanos = nowNanos;
        collapseNanos = nowNanos - MIN_COLLAPSE_INTERVAL_NANOS;
    }

    public synchronized void recordPackets(long nowNanos, long packetCount, long retransmissionCount) {
        if (peerRate != null) {
            peerRate.recordPackets(nowNanos, packetCount, retransmissionCount);
        }
        long elapsedNanos = Math.max(0, nowNanos - sampleNanos);
        sampleNanos += elapsedNanos;
        recent.addSample(Math.exp(-elapsedNanos / RECENT_DECAY_NANOS), packetCount, retransmissionCount);
        sustained.addSample(Math.exp(-elapsedNanos / SUSTAINED_DECAY_NANOS), packetCount, retransmissionCount);
        boolean wasUnusable = isUnusable;
        isUnusable = isUnusable
                ? recent.computeRate() > USABLE_RATE
                : recent.computeRate() >= UNUSABLE_RATE && recent.retransmissionCount >= MIN_UNUSABLE_RETRANSMISSIONS;
        if (peerRate == null) {
            onset.addSample(Math.exp(-elapsedNanos / ONSET_DECAY_NANOS), packetCount, retransmissionCount);
            detectCollapse();
        } else if (wasUnusable && !isUnusable) {
            peerRate.discardSustainedLoss();
        }
    }

    /** The peer has received these twice. The evidence comes a round trip late, so only {@link #getSustainedRate} omits them. */
    synchronized void recordSpuriousRetransmissions(long count) {
        if (peerRate != null) {
            peerRate.recordSpuriousRetransmissions(count);
        }
        sustained.spuriousCount += count;
    }

    /** The catch-up after a heavy loss would otherwise travel in the smallest pieces, with the most parity. */
    private synchronized void discardSustainedLoss() {
        sustained.retransmissionCount = 0;
        sustained.spuriousCount = 0;
    }

    /** A burst that overflows a queue causes as many retransmissions, but its packet rate is above the usual one. */
    private void detectCollapse() {
        boolean wasCollapsing = isCollapsing;
        isCollapsing = onset.computeRate() >= UNUSABLE_RATE
                && (wasCollapsing || onset.retransmissionCount >= MIN_UNUSABLE_RETRANSMISSIONS)
                && onset.packetCount / ONSET_DECAY_NANOS < sustained.packetCount / SUSTAINED_DECAY_NANOS;
        if (!wasCollapsing) {
            collapseStartNanos = sampleNanos;
        } else if (isCollapsing
                && sampleNanos - collapseStartNanos >= MIN_COLLAPSE_NANOS
                && sampleNanos - collapseNanos >= MIN_COLLAPSE_INTERVAL_NANOS) {
            collapseNanos = sampleNanos;
        }
    }

    /** Returns whether a heavy loss has just reduced the throughput. A busy link shows that seconds before probes do. */
    public boolean hasCollapsed(long nowNanos) {
        return nowNanos - collapseNanos < COLLAPSE_HOLD_NANOS;
    }

    /** Returns the rate over about a second before the last sample. */
    synchronized double getRecentRate() {
        return recent.computeRate();
    }

    synchronized double getPacketsPerSecond() {
        return recent.packetCount * 1e9 / RECENT_DECAY_NANOS;
    }

    /** Returns a rate that rises within a second and falls over about ten, as of the last sample. */
    synchronized double getExpectedRate() {
        return peerRate != null ? peerRate.getExpectedRate() : Math.max(recent.computeRate(), sustained.computeRate());
    }

    /** Returns the share of lost packets over about ten seconds. */
    public synchronized double getSustainedRate(long nowNanos) {
        recordPackets(nowNanos, 0, 0);
        return sustained.computeRate(sustained.retransmissionCount - sustained.spuriousCount);
    }

    /** Returns whether the link loses so many packets that the peer must be treated as lost. */
    public synchronized boolean isUnusable(long nowNanos) {
        if (isUnusable) {
            recordPackets(nowNanos, 0, 0);
        }
        return isUnusable;
    }
}
