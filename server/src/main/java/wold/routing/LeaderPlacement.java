package wold.routing;

import java.util.BitSet;
import java.util.List;
import wold.item.KeyLayout;

/**
 * The site that should lead each shard. A shard has a home site among the first two sites, and leads from the other of
 * the two while it is shed, or from the third if that one is down. Callers must not modify {@code shedShards}.
 *
 * @param sites the three sites, in order of preference
 * @param siteCount 1 if the first site is the home of all shards; 2 if the second is the home of some of them
 * @param firstSitePercent the share of the shards whose home is the first site, if {@code siteCount} is 2
 */
public record LeaderPlacement(List<String> sites, int siteCount, int firstSitePercent, BitSet shedShards) {
    private static final int EVEN_PERCENT = 50;
    private static final int GOLDEN_RATIO_MULTIPLIER = 0x9E3779B9;

    public LeaderPlacement {
        sites = List.copyOf(sites);
    }

    /** Creates a placement for sites of equal capacity. */
    public LeaderPlacement(List<String> sites, int siteCount, BitSet shedShards) {
        this(sites, siteCount, EVEN_PERCENT, shedShards);
    }

    /** Creates a placement without shed shards. */
    public LeaderPlacement(List<String> sites, int siteCount) {
        this(sites, siteCount, new BitSet());
    }

    /** Creates a placement without shed shards, in which two leading sites share the shards by their capacities. */
    public static LeaderPlacement createFromSites(List<Site> order, int siteCount) {
        int firstCapacity = order.get(0).capacity();
        return new LeaderPlacement(
                order.stream().map(Site::name).toList(),
                siteCount,
                siteCount == 1
                        ? EVEN_PERCENT
                        : Math.round(100f
                                * firstCapacity
                                / (firstCapacity + order.get(1).capacity())),
                new BitSet());
    }

    /** Returns a value that is evenly distributed over the shards of each node, and over those of each of its loops. */
    public static int hashShard(int shard) {
        return shard * GOLDEN_RATIO_MULTIPLIER;
    }

    public String getHomeSite(int shard) {
        return sites.get(getHomeIndex(shard));
    }

    /** Returns the site that leads {@code shard} while it is shed. */
    public String getAlternateSite(int shard) {
        return sites.get(1 - getHomeIndex(shard));
    }

    public LeaderPlacement withShedShards(BitSet newShedShards) {
        return new LeaderPlacement(sites, siteCount, firstSitePercent, newShedShards);
    }

    List<String> getSiteOrder(int shard) {
        return shedShards.get(shard)
                ? List.of(getAlternateSite(shard), sites.getLast(), getHomeSite(shard))
                : List.of(getHomeSite(shard), getAlternateSite(shard), sites.getLast());
    }

    private int getHomeIndex(int shard) {
        return siteCount > 1 && KeyLayout.getPartIndex(hashShard(shard), 100) >= firstSitePercent ? 1 : 0;
    }
}
