package wold.catalog;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import wold.metadata.ControlContext;
import wold.metadata.ControlMessage.WallTime;
import wold.metadata.ControlMessage.WallTimeRequest;
import wold.routing.NodeEntry;
import wold.routing.Topology;
import wold.runtime.PeerStatus;
import wold.runtime.PeerStatus.WallReading;

/** One loop's readings of a wall clock in each site. It polls the other sites only while a table has item expiry. */
public final class SiteClocks {
    private static final long POLL_INTERVAL_NANOS = SECONDS.toNanos(1);
    private static final long MAX_READING_AGE_NANOS = SECONDS.toNanos(5);
    private static final int POLLED_NODES_PER_SITE = 2;

    /** Within this many poll intervals, a resumed node has new readings. */
    private static final int MAX_CLUSTER_OFFSET_COUNT = 10;

    private record Reading(long wallMillis, long requestNanos) {}

    /**
     * From this node's monotonic clock to the wall clocks of the other sites.
     *
     * @param medianMillis of the newest probes from each other site, however old; it needs two sites
     * @param maxMillis among the nodes that still answer, since the wrong clock of a lost node is never corrected
     * @param arrivalNanos that of the newest reading
     */
    private record Offsets(OptionalLong medianMillis, long maxMillis, long arrivalNanos) {}

    private final ControlContext context;
    private final Map<String, Reading> readingBySite = new TreeMap<>();
    private final PeerStatus peers;
    private final LongSupplier clusterMillis;

    /** Recent offsets from cluster time to the latest wall clock. Unlike {@link #offsets}, they remain valid after a suspension. */
    private final ArrayDeque<Long> clusterOffsetsMillis = new ArrayDeque<>();

    private long nextPollNanos;
    private @Nullable Offsets offsets;

    public SiteClocks(ControlContext context, PeerStatus peers, LongSupplier clusterMillis) {
        this.clusterMillis = clusterMillis;
        this.peers = peers;
        this.context = context;
        nextPollNanos = context.getNanos();
    }

    public void tick() {
        long nowNanos = context.getNanos();
        if (nowNanos - nextPollNanos < 0) {
            return;
        }
        nextPollNanos = nowNanos + POLL_INTERVAL_NANOS;
        Offsets previousOffsets = offsets;
        offsets = computeOffsets();
        // Old readings can precede a suspension, and must not replace the offsets from that time.
        if (offsets != null && (previousOffsets == null || offsets.arrivalNanos() != previousOffsets.arrivalNanos())) {
            clusterOffsetsMillis.addLast(computeMaxWallMillis(offsets) - clusterMillis.getAsLong());
            if (clusterOffsetsMillis.size() > MAX_CLUSTER_OFFSET_COUNT) {
                clusterOffsetsMillis.removeFirst();
            }
        }
        if (context.self().gatewayOnly()
                || context.getMap().tables().values().stream().allMatch(table -> table.timeToLiveAttribute() == null)) {
            return;
        }
        Topology topology = context.getTopology();
        for (String site : topology.getSites()) {
            if (!site.equals(context.self().site())) {
                for (int nodeId : topology.selectCounterparts(context.self(), site, POLLED_NODES_PER_SITE)) {
                    context.sendMessage(
                            nodeId, new WallTimeRequest(context.loop().loopIndex(), nowNanos));
                }
            }
        }
    }

    /** Returns null without a reading from another site. */
    private @Nullable Offsets computeOffsets() {
        Map<String, List<WallReading>> readingsBySite = new TreeMap<>();
        for (WallReading reading : peers.getWallReadings()) {
            NodeEntry node = context.getTopology().getNode(reading.nodeId());
            if (node != null && !node.getSite().equals(context.self().site())) {
                readingsBySite
                        .computeIfAbsent(node.getSite(), _ -> new ArrayList<>())
                        .add(reading);
            }
        }
        if (readingsBySite.isEmpty()) {
            return null;
        }
        List<long[]> offsetsBySite = readingsBySite.values().stream()
                .map(SiteClocks::listOffsetsMillis)
                .toList();
        List<WallReading> readings =
                readingsBySite.values().stream().flatMap(List::stream).toList();
        long[] recentOffsets = listOffsetsMillis(readings);
        return new Offsets(
                offsetsBySite.size() < 2
                        ? OptionalLong.empty()
                        : OptionalLong.of(computeMedianOffsetMillis(offsetsBySite.getFirst(), offsetsBySite.getLast())),
                recentOffsets[recentOffsets.length - 1],
                findNewestArrivalNanos(readings));
    }

    private static long findNewestArrivalNanos(List<WallReading> readings) {
        return readings.stream().mapToLong(WallReading::arrivalNanos).max().orElseThrow();
    }

    /** Returns the ascending offsets of the readings that are about as new as the newest one. */
    private static long[] listOffsetsMillis(List<WallReading> readings) {
        long newestNanos = findNewestArrivalNanos(readings);
        return readings.stream()
                .filter(reading -> newestNanos - reading.arrivalNanos() <= MAX_READING_AGE_NANOS)
                .mapToLong(WallReading::offsetMillis)
                .sorted()
                .toArray();
    }

    /** Returns the lower median of two ascending arrays that have equal total weights, so that neither alone can raise it. */
    private static long computeMedianOffsetMillis(long[] firstOffsets, long[] secondOffsets) {
        int firstCount = 0;
        int secondCount = 0;
        long medianMillis = 0;
        while (firstCount * secondOffsets.length + secondCount * firstOffsets.length
                < firstOffsets.length * secondOffsets.length) {
            medianMillis = firstOffsets[firstCount] <= secondOffsets[secondCount]
                    ? firstOffsets[firstCount++]
                    : secondOffsets[secondCount++];
        }
        return medianMillis;
    }

    /** See {@link Catalog#getOtherSitesWallMillis}. */
    long getOtherSitesWallMillis() {
        return offsets == null || offsets.medianMillis().isEmpty()
                ? 0
                : context.getNanos() / 1_000_000 + offsets.medianMillis().getAsLong();
    }

    /** See {@link Catalog#getMaxWallMillis}. */
    long getMaxWallMillis() {
        return offsets == null
                ? Long.MAX_VALUE
                : Math.max(
                        computeMaxWallMillis(offsets),
                        clusterMillis.getAsLong() + Collections.max(clusterOffsetsMillis));
    }

    private long computeMaxWallMillis(Offsets siteOffsets) {
        return Math.max(
                context.loop().clock().getWallMillis(), context.getNanos() / 1_000_000 + siteOffsets.maxMillis());
    }

    public void handleRequest(int senderId, WallTimeRequest request) {
        context.sendToAddress(
                senderId,
                request.loopIndex(),
                new WallTime(context.loop().clock().getWallMillis(), request.requestNanos()));
    }

    public void handleWallTime(int senderId, WallTime time) {
        NodeEntry sender = context.getTopology().getNode(senderId);
        if (sender != null && !sender.getSite().equals(context.self().site())) {
            readingBySite.put(sender.getSite(), new Reading(time.wallMillis(), time.requestNanos()));
        }
    }

    /** Returns epoch seconds from this node and from each other site that has answered recently, without extrapolation. */
    long[] listWallSeconds() {
        long nowNanos = context.getNanos();
        return LongStream.concat(
                        LongStream.of(context.loop().clock().getWallMillis()),
                        readingBySite.values().stream()
                                .filter(reading -> Math.abs(nowNanos - reading.requestNanos()) <= MAX_READING_AGE_NANOS)
                                .mapToLong(Reading::wallMillis))
                .map(millis -> millis / 1000)
                .toArray();
    }
}
