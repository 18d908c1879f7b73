package wold.placement.map;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import wold.routing.Topology;
import wold.runtime.ByteReader;
import wold.runtime.ByteWriter;

/**
 * What a node, or one of its loops, knows about where leaders can be.
 *
 * @param unreadyCountBySite in the name order of the sites, the shards that it leads and the site could not take over
 * @param tickMillis the mean tick interval of its slowest loop, or 0 if that is normal
 */
public record Readiness(List<Integer> unreadyCountBySite, int tickMillis) {
    public static final Readiness NORMAL = new Readiness(Collections.nCopies(Topology.SITE_COUNT, 0), 0);

    static Readiness readFrom(ByteReader reader) {
        return new Readiness(
                IntStream.range(0, Topology.SITE_COUNT)
                        .mapToObj(_ -> reader.readVarint())
                        .toList(),
                reader.readVarint());
    }

    void writeTo(ByteWriter writer) {
        for (int unreadyCount : unreadyCountBySite) {
            writer.writeVarint(unreadyCount);
        }
        writer.writeVarint(tickMillis);
    }

    public Readiness mergeWith(Readiness other) {
        return new Readiness(
                IntStream.range(0, Topology.SITE_COUNT)
                        .mapToObj(index -> unreadyCountBySite.get(index) + other.unreadyCountBySite.get(index))
                        .toList(),
                Math.max(tickMillis, other.tickMillis));
    }
}
