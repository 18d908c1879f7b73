package wold.placement;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import wold.metadata.ClusterMap;
import wold.metadata.MapChange.Outcome;
import wold.metadata.MapCommand;
import wold.metadata.MapStatus;
import wold.routing.Member;
import wold.routing.NodeEntry;
import wold.routing.NodeEntry.State;
import wold.routing.Site;
import wold.routing.Topology;

/** The rules for adding and removing nodes, as functions of the map. */
final class MembershipChanges {
    /** No node is added beyond this map size, because each change writes the whole map. */
    private static final int MAX_MAP_BYTES = 336 << 10;

    private MembershipChanges() {}

    /** Returns why {@code member} may not be in the cluster, or null if it may. */
    static @Nullable String findJoinConflict(Topology topology, Member member) {
        if (!topology.getSites().contains(member.site())) {
            return "site=" + member.site() + " is not one of sites=" + topology.getSites();
        }
        if (topology.hasState(member.id(), State.REMOVED)) {
            return "id=" + member.id() + " was removed from the cluster; use a new id and an empty data directory";
        }
        for (NodeEntry node : topology.getNodes()) {
            Member other = node.member();
            boolean overlaps = other.id() == member.id() || other.name().equals(member.name());
            if (overlaps && node.state() != State.REMOVED && !other.hasSameIdentity(member)) {
                return "id=" + member.id() + ", name=" + member.name() + " conflicts with the node that has id="
                        + other.id() + ", name=" + other.name() + ", site=" + other.site();
            }
        }
        return null;
    }

    /** Adds {@code member}, or updates its addresses. */
    static Outcome addNode(ClusterMap map, Member member) {
        Topology topology = map.topology();
        if (findJoinConflict(topology, member) != null) {
            return new Outcome(map, MapStatus.ALREADY_EXISTS);
        }
        NodeEntry known = topology.getNode(member.id());
        NodeEntry entry = new NodeEntry(member, known == null ? State.ACTIVE : known.state());
        return entry.equals(known)
                ? Outcome.accept(map)
                : Outcome.acceptIfSmallerThan(MAX_MAP_BYTES, map, map.withTopology(topology.withNode(entry)));
    }

    /** Drains the node of that name. Without one, it records {@code member} as removed. */
    static Outcome removeNode(ClusterMap map, String name, @Nullable Member member) {
        Outcome outcome = drainNode(map, name);
        if (outcome.status() != MapStatus.NOT_FOUND
                || member == null
                || !member.name().equals(name)
                || findJoinConflict(map.topology(), member) != null) {
            return outcome;
        }
        return Outcome.acceptIfSmallerThan(
                MAX_MAP_BYTES, map, map.withTopology(map.topology().withNode(new NodeEntry(member, State.REMOVED))));
    }

    static Outcome drainNode(ClusterMap map, String name) {
        Topology topology = map.topology();
        MapStatus status = MapStatus.NOT_FOUND;
        for (NodeEntry node : topology.getNodes()) {
            if (!node.member().name().equals(name)) {
                continue;
            }
            if (node.state() == State.ACTIVE || node.state() == State.DEAD) {
                return canSpare(topology, node)
                        ? Outcome.accept(map.withTopology(topology.withNode(node.withState(State.DRAINING))))
                        : new Outcome(map, MapStatus.PROTECTED);
            }
            status = MapStatus.OK;
        }
        return new Outcome(map, status);
    }

    private static boolean canSpare(Topology topology, NodeEntry node) {
        long slotCount = IntStream.range(0, topology.getSlotCount())
                .filter(slot -> topology.getSlotSite(slot).equals(node.getSite()))
                .count();
        long otherCount = Arrays.stream(topology.getHolderIds(node.getSite()))
                .filter(id -> id != node.getId())
                .count();
        return otherCount >= slotCount;
    }

    static Outcome updateSite(ClusterMap map, MapCommand.UpdateSite update) {
        Topology topology = map.topology();
        if (!topology.getSites().contains(update.name())) {
            return new Outcome(map, MapStatus.NOT_FOUND);
        }
        Site known = topology.getSiteEntry(update.name());
        Site site = update.applyTo(known);
        return Outcome.accept(site.equals(known) ? map : map.withTopology(topology.withSite(site)));
    }
}
