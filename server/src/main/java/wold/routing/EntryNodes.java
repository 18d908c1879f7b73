package wold.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import org.agrona.collections.Hashing;
import wold.time.Clock;

/**
 * The nodes through which one loop's messages enter another site. While all of them are suspected, the site's other
 * nodes are probed one at a time, because dialing every node of a site that is cut off would flood the network.
 */
final class EntryNodes {
    private static final long MIN_PROBE_INTERVAL_NANOS = MILLISECONDS.toNanos(500);

    /** A slow link or a busy site delays all entry nodes about equally, and a change of the hop would gain nothing. */
    private static final int MIN_DELAY_FACTOR = 4;

    private final int[] entryIds;
    private final int[] fallbackIds;
    private final Clock clock;
    private final LinkStates links;
    private int fallbackIndex;
    private long nextProbeNanos = Long.MIN_VALUE;

    /** {@code entryIds} is not empty. */
    EntryNodes(int[] entryIds, int[] fallbackIds, Clock clock, LinkStates links) {
        this.entryIds = entryIds;
        this.fallbackIds = fallbackIds;
        this.clock = clock;
        this.links = links;
    }

    /** Returns {@code preferredId} unless it is suspected, slow or declines to forward, and another node is a better hop. */
    int selectHop(int preferredId, int destinationId) {
        if (isUsable(preferredId, destinationId)) {
            long delayNanos = links.delayNanos().applyAsLong(preferredId);
            return delayNanos > SiteGrid.SLOW_DELAY_NANOS
                    ? selectFasterHop(preferredId, destinationId, delayNanos / MIN_DELAY_FACTOR)
                    : preferredId;
        }
        for (int nodeId : entryIds) {
            if (isUsable(nodeId, destinationId)) {
                return nodeId;
            }
        }
        return selectReachableHop(preferredId);
    }

    /** The search starts at an index that depends on {@code destinationId}, so that the other entry nodes share the load. */
    private int selectFasterHop(int slowId, int destinationId, long maxDelayNanos) {
        int startIndex = Math.floorMod(Hashing.hash(destinationId), entryIds.length);
        for (int offset = 0; offset < entryIds.length; offset++) {
            int nodeId = entryIds[(startIndex + offset) % entryIds.length];
            long delayNanos = links.delayNanos().applyAsLong(nodeId);
            if (delayNanos >= 0 && delayNanos <= maxDelayNanos && isUsable(nodeId, destinationId)) {
                return nodeId;
            }
        }
        return slowId;
    }

    private boolean isUsable(int hopId, int destinationId) {
        return !links.isSuspected().test(hopId)
                && (hopId == destinationId || !links.declinesForwarding().test(hopId));
    }

    private int selectReachableHop(int preferredId) {
        if (!links.isSuspected().test(preferredId)) {
            return preferredId;
        }
        for (int nodeId : entryIds) {
            if (!links.isSuspected().test(nodeId)) {
                return nodeId;
            }
        }
        if (fallbackIds.length == 0) {
            return preferredId;
        }
        int fallbackId = fallbackIds[fallbackIndex];
        if (!links.isSuspected().test(fallbackId)) {
            // An unconfirmed hop would make the nodes of a site that is cut off appear reachable.
            return links.delayNanos().applyAsLong(fallbackId) >= 0 ? fallbackId : preferredId;
        }
        if (clock.getNanos() >= nextProbeNanos) {
            nextProbeNanos = clock.getNanos() + MIN_PROBE_INTERVAL_NANOS;
            fallbackIndex = (fallbackIndex + 1) % fallbackIds.length;
        }
        return preferredId;
    }
}
