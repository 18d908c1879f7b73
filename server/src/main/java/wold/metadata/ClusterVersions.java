package wold.metadata;

import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.routing.NodeEntry;
import wold.routing.Topology;
import wold.runtime.VersionRange;

/**
 * The state of an upgrade. Finalizing has two phases, so that no node writes a format before every node has durably excluded the
 * releases that cannot read it.
 *
 * @param activeVersion the cluster version whose formats nodes write
 * @param requiredVersion the version that the operator has finalized. It becomes active once it is the minimum of every node's range
 * @param rangeByNodeId the versions that a node's release and disk allow, as it has reported them, unless that is only {@code activeVersion}
 */
public record ClusterVersions(int activeVersion, int requiredVersion, SortedMap<Integer, VersionRange> rangeByNodeId) {
    /** The version at which a cluster starts if its map or configuration names an earlier one, or none. */
    public static final int MIN_VERSION = 5;

    /** Returns the state of a cluster that has never had another version. */
    public static ClusterVersions createInitial(int version) {
        return new ClusterVersions(version, version, Collections.emptySortedMap());
    }

    /** Whether nodes may write the messages, log entries and stored formats that release 0.5.0 cannot read. */
    public boolean isVersion6Active() {
        return activeVersion >= 6;
    }

    public VersionRange getRange(int nodeId) {
        return rangeByNodeId.getOrDefault(nodeId, new VersionRange(activeVersion, activeVersion));
    }

    /** Returns the names of the nodes whose release does not support {@code version}. */
    public List<String> listOlderNodes(Topology topology, int version) {
        return streamMembers(topology)
                .filter(node -> getRange(node.getId()).max() < version)
                .map(node -> node.member().name())
                .toList();
    }

    /** Records a node's report, and activates {@code requiredVersion} if no member still allows a lower one. */
    public ClusterVersions withReport(Topology topology, int nodeId, VersionRange range) {
        SortedMap<Integer, VersionRange> ranges = new TreeMap<>();
        streamMembers(topology)
                .forEach(node -> ranges.put(node.getId(), node.getId() == nodeId ? range : getRange(node.getId())));
        int newVersion = ranges.values().stream().allMatch(other -> other.min() >= requiredVersion)
                ? requiredVersion
                : activeVersion;
        ranges.values().removeIf(new VersionRange(newVersion, newVersion)::equals);
        return new ClusterVersions(newVersion, requiredVersion, Collections.unmodifiableSortedMap(ranges));
    }

    /** Answers PROTECTED if a member does not support {@code version}. */
    public static MapChange.Outcome requireVersion(ClusterMap map, int version) {
        ClusterVersions versions = map.versions();
        if (version <= versions.requiredVersion) {
            return MapChange.Outcome.accept(map);
        }
        return versions.listOlderNodes(map.topology(), version).isEmpty()
                ? MapChange.Outcome.accept(
                        map.withVersions(new ClusterVersions(versions.activeVersion, version, versions.rangeByNodeId)))
                : new MapChange.Outcome(map, MapStatus.PROTECTED);
    }

    private static Stream<NodeEntry> streamMembers(Topology topology) {
        return topology.getNodes().stream().filter(node -> node.state() != NodeEntry.State.REMOVED);
    }

    void writeTo(ByteWriter writer) {
        writer.writeVarint(activeVersion).writeVarint(requiredVersion).writeVarint(rangeByNodeId.size());
        rangeByNodeId.forEach((nodeId, range) -> writeRange(writer.writeVarint(nodeId), range));
    }

    static ClusterVersions readFrom(ByteReader reader) {
        int activeVersion = reader.readVarint();
        int requiredVersion = reader.readVarint();
        SortedMap<Integer, VersionRange> ranges = new TreeMap<>();
        for (int remaining = reader.readCount(); remaining > 0; remaining--) {
            ranges.put(reader.readVarint(), readRange(reader));
        }
        return new ClusterVersions(activeVersion, requiredVersion, Collections.unmodifiableSortedMap(ranges));
    }

    static void writeRange(ByteWriter writer, VersionRange range) {
        writer.writeVarint(range.min()).writeVarint(range.max());
    }

    static VersionRange readRange(ByteReader reader) {
        return new VersionRange(reader.readVarint(), reader.readVarint());
    }
}
