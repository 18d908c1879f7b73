package wold.transport.stripe;

/** How a kind of link responds to packet loss. */
public enum StripePolicy {
    DATA(512, 0.0002, true),
    /** Probes need next to no bandwidth, and must keep measuring a link that is unusable. */
    PROBES(32, 0.002, false);

    final int maxStripeCount;
    /** The share of packets whose loss may delay the link, because no parity covers it. */
    final double residualLossRate;

    final boolean yieldsToCongestion;

    StripePolicy(int maxStripeCount, double residualLossRate, boolean yieldsToCongestion) {
        this.maxStripeCount = maxStripeCount;
        this.residualLossRate = residualLossRate;
        this.yieldsToCongestion = yieldsToCongestion;
    }
}
