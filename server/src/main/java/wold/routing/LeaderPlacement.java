package wold.routing;

import java.util.List;
import wold.item.KeyLayout;

/**
 * The order of the sites as leaders of each shard. A shard has a home site among the first two sites, which the other of
 * the two follows.
 *
 * @param sites the three sites, in order of preference
 * @param siteCount 1 if the first site is the home of all shards; 2 if the second is the home of some of them
 * @param firstSitePercent the share of the shards whose home is the first site, if {@code siteCount} is 2
 */
public record LeaderPlacement(List<String> sites, int siteCount, int firstSitePercent) {
    private static final int EVEN_PERCENT = 50;
    private static final int GOLDEN_RATIO_MULTIPLIER = 0x9E3779B9;

    public LeaderPlacement {
        sites = List.copyOf(sites);
    }

    /** Creates a placement for sites of equal capacity. */
    public LeaderPlacement(List<String> sites, int siteCount) {
        this(sites, siteCount, EVEN_PERCENT);
    }

    /** Creates a placement in which two leading sites share the shards by their capacities. */
    public static LeaderPlacement createFromSites(List<Site> order, int siteCount) {
        int firstCapacity = order.get(0).capacity();
        return new LeaderPlacement(
                order.stream().map(Site::name).toList(),
                siteCount,
                siteCount == 1
                        ? EVEN_PERCENT
                        : Math.round(100f
                                * firstCapacity
                                / (firstCapacity + order.get(1).capacity())));
    }

    List<String> getSiteOrder(int shard) {
        // The hash is evenly distributed over the shards of each node, and over those of each of its loops.
        return siteCount > 1 && KeyLayout.getPartIndex(shard * GOLDEN_RATIO_MULTIPLIER, 100) >= firstSitePercent
                ? List.of(sites.get(1), sites.get(0), sites.get(2))
                : sites;
    }
}
