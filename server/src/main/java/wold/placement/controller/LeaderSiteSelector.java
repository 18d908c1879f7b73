package wold.placement.controller;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongBiFunction;
import wold.routing.Site;

/**
 * Orders the sites by {@link Site#LEADER_ORDER}, and equal ones by the round trip of their quorum. That is the round trip to the
 * nearest other site, so the two nearest sites tie and come first, in slot order.
 */
final class LeaderSiteSelector {
    private static final long TIE_NANOS = MILLISECONDS.toNanos(3);
    private static final long MIN_GAIN_NANOS = MILLISECONDS.toNanos(5);
    private static final int MIN_GAIN_PERCENT = 15;

    private final long delayNanos;
    private List<Site> proposal = List.of();
    private long proposalSinceNanos;

    LeaderSiteSelector(long delayNanos) {
        this.delayNanos = delayNanos;
    }

    /**
     * Returns {@code current} unless another order has been clearly better for the whole delay.
     *
     * @param sites in slot order
     * @param roundTripNanos between two sites; 0 if it is not known, as when one of them is down
     */
    List<Site> selectOrder(
            List<Site> sites, List<Site> current, ToLongBiFunction<Site, Site> roundTripNanos, long nowNanos) {
        List<Site> nearest = findNearestPair(sites, current, roundTripNanos);
        List<Site> best = orderPair(sites, nearest);
        if (!best.equals(proposal)) {
            proposal = best;
            proposalSinceNanos = nowNanos;
        }
        return nowNanos - proposalSinceNanos >= delayNanos ? best : current;
    }

    private static List<Site> orderPair(List<Site> sites, List<Site> order) {
        return Site.LEADER_ORDER.thenComparingInt(sites::indexOf).compare(order.get(1), order.get(0)) < 0
                ? List.of(order.get(1), order.get(0), order.get(2))
                : order;
    }

    private static List<Site> findNearestPair(
            List<Site> sites, List<Site> current, ToLongBiFunction<Site, Site> roundTripNanos) {
        List<Site> best = current;
        long bestNanos = Long.MAX_VALUE;
        List<Site> preferred = sites.stream().sorted(Site.LEADER_ORDER).toList();
        boolean mayKeepPair = !prefersLastSite(current);
        // The least preferred site is tried first as the last one, so that it stays there after a tie.
        for (Site lastSite : preferred.reversed()) {
            List<Site> order = new ArrayList<>(preferred);
            order.remove(lastSite);
            order.add(lastSite);
            if (prefersLastSite(order)) {
                continue;
            }
            long nanos = roundTripNanos.applyAsLong(order.get(0), order.get(1));
            if (nanos == 0) {
                return mayKeepPair ? current : preferred;
            }
            if (nanos < bestNanos - TIE_NANOS) {
                best = order;
                bestNanos = nanos;
            }
        }
        long currentNanos = roundTripNanos.applyAsLong(current.get(0), current.get(1));
        return !mayKeepPair
                        || currentNanos - bestNanos > Math.max(MIN_GAIN_NANOS, currentNanos * MIN_GAIN_PERCENT / 100)
                ? best
                : current;
    }

    private static boolean prefersLastSite(List<Site> order) {
        return order.stream().anyMatch(site -> Site.LEADER_ORDER.compare(order.getLast(), site) < 0);
    }
}
