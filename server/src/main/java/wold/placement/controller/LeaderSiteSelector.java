package wold.placement.controller;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongBiFunction;

/**
 * Orders the sites by the round trip of their quorum. That is the round trip to the nearest other site, so the two
 * nearest sites always tie and come first, in name order. They are swapped while the first cannot lead many
 * shards, because those lead from the second anyway, and a transaction with leaders in two sites holds its marks longer.
 */
final class LeaderSiteSelector {
    private static final long TIE_NANOS = MILLISECONDS.toNanos(3);
    private static final long MIN_GAIN_NANOS = MILLISECONDS.toNanos(5);
    private static final int MIN_GAIN_PERCENT = 15;

    /** Below this share of the shards, moving every leader costs more than it gains. */
    static final double MIN_UNAVAILABLE_FRACTION = 0.05;
    /** In a busy cluster a few replicas are behind at any time, which must not prevent the return to the name order. */
    private static final double RETURN_TOLERANCE_FRACTION = 0.01;

    private final long delayNanos;
    private List<String> proposal = List.of();
    private long proposalSinceNanos;

    LeaderSiteSelector(long delayNanos) {
        this.delayNanos = delayNanos;
    }

    /**
     * Returns {@code current} unless another order has been clearly better for the whole delay.
     *
     * @param roundTripNanos between two sites; 0 if it is not known, as when one of them is down
     * @param unavailableFraction the share of the shards that a site could not lead
     */
    List<String> selectOrder(
            List<String> current,
            ToLongBiFunction<String, String> roundTripNanos,
            ToDoubleFunction<String> unavailableFraction,
            boolean isSwapAllowed,
            long nowNanos) {
        List<String> nearest = findNearestPair(current, roundTripNanos);
        List<String> best = isSwapAllowed ? orderPair(nearest, unavailableFraction) : nearest;
        if (!best.equals(proposal)) {
            proposal = best;
            proposalSinceNanos = nowNanos;
        }
        return nowNanos - proposalSinceNanos >= delayNanos ? best : current;
    }

    private static List<String> orderPair(List<String> order, ToDoubleFunction<String> unavailableFraction) {
        String first = order.get(0);
        String second = order.get(1);
        double excess = unavailableFraction.applyAsDouble(first) - unavailableFraction.applyAsDouble(second);
        boolean swap = excess > MIN_UNAVAILABLE_FRACTION
                || (excess >= -RETURN_TOLERANCE_FRACTION && second.compareTo(first) < 0);
        return swap ? List.of(second, first, order.get(2)) : order;
    }

    private static List<String> findNearestPair(List<String> current, ToLongBiFunction<String, String> roundTripNanos) {
        List<String> best = current;
        long bestNanos = Long.MAX_VALUE;
        // The last site is tried in descending name order, so a tie puts the first names in front.
        List<String> sites = current.stream().sorted().toList();
        for (String lastSite : sites.reversed()) {
            List<String> order = new ArrayList<>(sites);
            order.remove(lastSite);
            order.add(lastSite);
            long nanos = roundTripNanos.applyAsLong(order.get(0), order.get(1));
            if (nanos == 0) {
                return current;
            }
            if (nanos < bestNanos - TIE_NANOS) {
                best = order;
                bestNanos = nanos;
            }
        }
        long currentNanos = roundTripNanos.applyAsLong(current.get(0), current.get(1));
        return currentNanos - bestNanos > Math.max(MIN_GAIN_NANOS, currentNanos * MIN_GAIN_PERCENT / 100)
                ? best
                : current;
    }
}
