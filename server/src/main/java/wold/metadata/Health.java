package wold.metadata;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.routing.Topology;
import wold.runtime.LeaderEligibility;

/**
 * The load of one loop, or of a node's busiest loop, and what its leaders know about their followers.
 *
 * @param unreadyCountBySite in the slot order of the sites, the shards that it leads and the site could not take over
 * @param leaderCount the shards that it serves as leader
 * @param saturatedMillis rises with the time during which it refuses work, or queues work while it mostly does not run;
 *     more slowly while work queues for another reason; and falls otherwise
 * @param cpuPercent the share of the time in which it ran
 * @param busyPercent the share of the time in which it ran or was prevented from running
 * @param eligibility how well it would serve clients as a leader
 * @param lagMillis how late its recent ticks ran
 * @param admittedPercent the share of first attempts that its gateway admits, by the levels of all nodes
 */
public record Health(
        List<Integer> unreadyCountBySite,
        int leaderCount,
        int saturatedMillis,
        int cpuPercent,
        int busyPercent,
        LeaderEligibility eligibility,
        int lagMillis,
        int admittedPercent) {
    public static final Health IDLE =
            new Health(Collections.nCopies(Topology.SITE_COUNT, 0), 0, 0, 0, 0, LeaderEligibility.ELIGIBLE, 0, 100);

    /** The bound of {@code saturatedMillis}. */
    public static final int MAX_SATURATED_MILLIS = 2_750;

    /** Longer than the backlog of a pause or of a step in the load lasts. */
    private static final int SUSTAINED_SATURATION_MILLIS = 2_500;

    private static final int NEGLIGIBLE_SATURATION_MILLIS = 250;
    private static final int MIN_CPU_BOUND_PERCENT = 50;

    public boolean isSaturated() {
        return saturatedMillis >= SUSTAINED_SATURATION_MILLIS;
    }

    /** Returns whether new work starts without a delay. After a short saturation, neither this nor the former holds. */
    public boolean isResponsive() {
        return saturatedMillis <= NEGLIGIBLE_SATURATION_MILLIS;
    }

    /** Returns whether the loop runs for so much of the time that its load can explain a saturation. */
    public boolean isCpuBound() {
        return cpuPercent >= MIN_CPU_BOUND_PERCENT;
    }

    /** Returns the share of the time in which it ran, of the time in which it could. */
    public int getUtilizationPercent() {
        return busyPercent >= 100 ? 100 : 100 * cpuPercent / (100 - busyPercent + cpuPercent);
    }

    static Health readFrom(ByteReader reader) {
        return new Health(
                IntStream.range(0, Topology.SITE_COUNT)
                        .mapToObj(_ -> reader.readVarint())
                        .toList(),
                reader.readVarint(),
                reader.readVarint(),
                reader.readVarint(),
                reader.readVarint(),
                LeaderEligibility.fromOrdinal(reader.readVarint()),
                reader.readVarint(),
                reader.readVarint());
    }

    void writeTo(ByteWriter writer) {
        for (int unreadyCount : unreadyCountBySite) {
            writer.writeVarint(unreadyCount);
        }
        writer.writeVarint(leaderCount).writeVarint(saturatedMillis);
        writer.writeVarint(cpuPercent).writeVarint(busyPercent).writeVarint(eligibility.ordinal());
        writer.writeVarint(lagMillis).writeVarint(admittedPercent);
    }

    public Health mergeWith(Health other) {
        return new Health(
                IntStream.range(0, Topology.SITE_COUNT)
                        .mapToObj(index -> unreadyCountBySite.get(index) + other.unreadyCountBySite.get(index))
                        .toList(),
                leaderCount + other.leaderCount,
                Math.max(saturatedMillis, other.saturatedMillis),
                Math.max(cpuPercent, other.cpuPercent),
                Math.max(busyPercent, other.busyPercent),
                eligibility.selectWorse(other.eligibility),
                Math.max(lagMillis, other.lagMillis),
                Math.min(admittedPercent, other.admittedPercent));
    }
}
