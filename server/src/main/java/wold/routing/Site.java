package wold.routing;

import java.util.Comparator;

/**
 * A site's entry in the cluster map. Its index in {@link Topology#getSiteEntries} is its first slot.
 *
 * @param leaderPriority a site with a higher value leads before the others, whatever the round trips are
 * @param capacity the load that the site can lead, relative to the other sites
 */
public record Site(String name, int leaderPriority, int capacity) {
    public static final int MAX_LEADER_PRIORITY = 100;
    public static final int DEFAULT_CAPACITY = 100;
    public static final int MAX_CAPACITY = 10_000;

    /** Puts the sites that should lead first. The round trips decide among equal ones. */
    public static final Comparator<Site> LEADER_ORDER = Comparator.comparingInt(Site::leaderPriority)
            .thenComparingInt(Site::capacity)
            .reversed();

    public Site {
        if (leaderPriority < 0 || leaderPriority > MAX_LEADER_PRIORITY) {
            throw new IllegalArgumentException(
                    "leaderPriority=" + leaderPriority + " must be from 0 to " + MAX_LEADER_PRIORITY);
        }
        if (capacity < 1 || capacity > MAX_CAPACITY) {
            throw new IllegalArgumentException("capacity=" + capacity + " must be from 1 to " + MAX_CAPACITY);
        }
    }

    public static Site createDefault(String name) {
        return new Site(name, 0, DEFAULT_CAPACITY);
    }
}
