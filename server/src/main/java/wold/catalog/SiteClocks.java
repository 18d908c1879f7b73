package wold.catalog;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.LongStream;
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

    private record Reading(long wallMillis, long requestNanos) {}

    private final ControlContext context;
    private final Map<String, Reading> readingBySite = new TreeMap<>();
    private final PeerStatus peers;

    private long nextPollNanos;
    /** From this node's monotonic clock to the newest readings of both other sites, however old. */
    private OptionalLong medianOffsetMillis = OptionalLong.empty();

    public SiteClocks(ControlContext context, PeerStatus peers) {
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
        medianOffsetMillis = computeOffsetMillis();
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

    private OptionalLong computeOffsetMillis() {
        Map<String, List<WallReading>> readingsBySite = new TreeMap<>();
        for (WallReading reading : peers.getWallReadings()) {
            NodeEntry node = context.getTopology().getNode(reading.nodeId());
            if (node != null && !node.getSite().equals(context.self().site())) {
                readingsBySite
                        .computeIfAbsent(node.getSite(), _ -> new ArrayList<>())
                        .add(reading);
            }
        }

        List<long[]> offsetsBySite = readingsBySite.values().stream()
                .map(SiteClocks::listOffsetsMillis)
                .toList();
        return offsetsBySite.size() < 2
                ? OptionalLong.empty()
                : OptionalLong.of(computeMedianOffsetMillis(offsetsBySite.getFirst(), offsetsBySite.getLast()));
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
        return medianOffsetMillis.isEmpty() ? 0 : context.getNanos() / 1_000_000 + medianOffsetMillis.getAsLong();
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
