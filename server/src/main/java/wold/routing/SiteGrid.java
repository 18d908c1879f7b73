package wold.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.agrona.collections.Int2IntHashMap;
import org.agrona.collections.Int2ObjectHashMap;
import wold.runtime.SendSchedule;

/**
 * The paths inside one site, as one of its nodes sees them. Each machine is a vertex of a grid, and its coordinates are the
 * digits of its index in base {@code radix}. It has a link to each machine that differs in one digit, so a message takes
 * one hop per digit. The machine's first node, its <em>relay</em>, holds those links for all its nodes.
 * A loaded node sends in one dimension per cycle, so a message that always takes the next one arrives within one round of them.
 *
 * <p>In a site whose nodes can all have a link to each other, every node is a vertex and the grid has one dimension.
 */
final class SiteGrid {
    /** A shorter delay of a relay's round trips is mostly the wait of the pings for their frames, and is ignored. */
    static final long SLOW_DELAY_NANOS = MILLISECONDS.toNanos(100);

    private final int ownId;
    private final LinkStates links;
    private final int[][] nodeIdsByVertex;
    private final Int2IntHashMap vertexByNodeId = new Int2IntHashMap(-1);
    private final int ownVertex;
    private final int radix;
    private final int[] neighborIds;
    private final Int2ObjectHashMap<SendSchedule> scheduleByNeighborId = new Int2ObjectHashMap<>();

    /** {@code members} includes the node {@code ownId}. */
    SiteGrid(int ownId, List<Member> members, int maxLinkCount, LinkStates links) {
        this.ownId = ownId;
        this.links = links;
        Function<Member, String> vertexKey = members.size() - 1 <= maxLinkCount ? Member::name : SiteGrid::getHost;
        nodeIdsByVertex =
                members.stream()
                        .collect(Collectors.groupingBy(vertexKey, LinkedHashMap::new, Collectors.toList()))
                        .values()
                        .stream()
                        .map(group -> group.stream()
                                .sorted(Comparator.comparing(Member::gatewayOnly))
                                .mapToInt(Member::id)
                                .toArray())
                        .toArray(int[][]::new);
        for (int vertex = 0; vertex < nodeIdsByVertex.length; vertex++) {
            for (int nodeId : nodeIdsByVertex[vertex]) {
                vertexByNodeId.put(nodeId, vertex);
            }
        }
        ownVertex = vertexByNodeId.get(ownId);
        radix = selectRadix(nodeIdsByVertex.length, maxLinkCount);
        neighborIds = IntStream.range(0, nodeIdsByVertex.length)
                .filter(vertex -> countDifferentDigits(vertex) == 1)
                .map(vertex -> nodeIdsByVertex[vertex][0])
                .toArray();
        int[] strides = IntStream.iterate(1, stride -> stride < nodeIdsByVertex.length, stride -> stride * radix)
                .toArray();
        for (int nodeId : neighborIds) {
            int vertex = vertexByNodeId.get(nodeId);
            for (int dimension = 0; dimension < strides.length; dimension++) {
                if (vertex / strides[dimension] % radix != ownVertex / strides[dimension] % radix) {
                    scheduleByNeighborId.put(nodeId, new SendSchedule(strides.length, dimension));
                }
            }
        }
    }

    SendSchedule getSendSchedule(int nodeId) {
        return scheduleByNeighborId.getOrDefault(nodeId, SendSchedule.EVERY_CYCLE);
    }

    boolean hasNode(int nodeId) {
        return vertexByNodeId.containsKey(nodeId);
    }

    /** Queries the next hops, which keeps them monitored. Otherwise a message on an idle path finds dead ones in turn. */
    void refreshMonitors() {
        if (selectOwnRelay() == ownId) {
            for (int nodeId : neighborIds) {
                boolean _ = links.isSuspected().test(nodeId);
            }
        }
    }

    /**
     * Returns the relay, among those on a shortest path, whose link sends next. Returns {@code nodeId} itself if it is not
     * in the grid, or if all of them are suspected.
     */
    int getNextHop(int nodeId) {
        int vertex = vertexByNodeId.get(nodeId);
        if (vertex < 0 || vertex == ownVertex) {
            return nodeId;
        }
        int ownRelayId = selectOwnRelay();
        if (ownRelayId != ownId) {
            return ownRelayId;
        }
        int bestId = nodeId;
        long bestOrder = Long.MAX_VALUE;
        for (int stride = 1; stride < nodeIdsByVertex.length; stride *= radix) {
            int nextVertex = ownVertex + (vertex / stride % radix - ownVertex / stride % radix) * stride;
            if (nextVertex == vertex) {
                return selectLastHop(nodeIdsByVertex[vertex][0], nodeId);
            }
            // The grid's last row is incomplete, but at least one dimension leads to a vertex that exists.
            if (nextVertex != ownVertex && nextVertex < nodeIdsByVertex.length) {
                int relayId = nodeIdsByVertex[nextVertex][0];
                long relayOrder = computeSendOrder(relayId);
                if (relayOrder < bestOrder) {
                    bestId = relayId;
                    bestOrder = relayOrder;
                }
            }
        }
        return bestId;
    }

    /** A slow relay comes after all others, and the slowest last. */
    private long computeSendOrder(int relayId) {
        if (links.isSuspected().test(relayId)) {
            return Long.MAX_VALUE;
        }
        if (links.declinesForwarding().test(relayId)) {
            return Long.MAX_VALUE - 1;
        }
        long relayDelayNanos = links.delayNanos().applyAsLong(relayId);
        return relayDelayNanos > SLOW_DELAY_NANOS
                ? relayDelayNanos
                : getSendSchedule(relayId)
                        .countCyclesUntilDue(links.nextCycleIndex().getAsLong());
    }

    /** The nodes of a machine mostly fail together, so a suspected relay stands for them until they have answered. */
    private int selectLastHop(int relayId, int nodeId) {
        return relayId == nodeId
                        || (links.isSuspected().test(relayId)
                                && links.delayNanos().applyAsLong(nodeId) >= 0)
                ? nodeId
                : relayId;
    }

    private int selectOwnRelay() {
        for (int nodeId : nodeIdsByVertex[ownVertex]) {
            if (nodeId == ownId || !links.isSuspected().test(nodeId)) {
                return nodeId;
            }
        }
        return ownId;
    }

    private int countDifferentDigits(int vertex) {
        int digitCount = 0;
        for (int stride = 1; stride < nodeIdsByVertex.length; stride *= radix) {
            digitCount += vertex / stride % radix == ownVertex / stride % radix ? 0 : 1;
        }
        return digitCount;
    }

    /** Returns the radix of the grid with the fewest dimensions that needs at most {@code maxLinkCount} links, or 2. */
    private static int selectRadix(int vertexCount, int maxLinkCount) {
        int radix = vertexCount;
        for (int dimensionCount = 1; radix > 2 && dimensionCount * (radix - 1) > maxLinkCount; ) {
            dimensionCount++;
            while (Math.pow(radix - 1, dimensionCount) >= vertexCount) {
                radix--;
            }
        }
        return radix;
    }

    private static String getHost(Member member) {
        return member.peerAddress().substring(0, member.peerAddress().lastIndexOf(':') + 1);
    }
}
