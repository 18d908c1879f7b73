package wold.metadata;

import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import wold.item.Digest;
import wold.item.KeyLayout;
import wold.item.TableDefinition;
import wold.routing.Topology;

/**
 * Everything that the metadata group stores. Immutable.
 *
 * @param clusterId a fingerprint of the founders and the creation settings
 * @param version 0 for the bootstrap map, which is never stored; one more with each write
 * @param tables by name
 * @param accessKeys by id
 */
public record ClusterMap(
        long clusterId,
        long version,
        Topology topology,
        int nextTableId,
        SortedMap<String, TableDefinition> tables,
        SortedMap<String, AccessKey> accessKeys,
        DeletedTables deletedTables,
        ExecutedCalls executedCalls,
        TableDeletions tableDeletions,
        Streams streams,
        ClusterVersions versions,
        ClusterSettings settings) {

    public static ClusterMap createBootstrap(Topology topology, AccessKey initialKey) {
        byte[] description = topology.getNodes().stream()
                .map(node -> node.getId() + " " + node.member().name() + " " + node.getSite()
                        + (node.member().gatewayOnly() ? " gateway" : ""))
                .collect(Collectors.joining(
                        ",", topology.getRanges().getDataShardCount() + "x" + topology.getSlotCount() + ":", ""))
                .getBytes(StandardCharsets.UTF_8);
        long clusterId = Digest.compute(description, 0, description.length).high();
        SortedMap<String, TableDefinition> noTables = Collections.emptySortedMap();
        return new ClusterMap(
                        clusterId,
                        0,
                        topology,
                        KeyLayout.FIRST_USER_TABLE_ID,
                        noTables,
                        Collections.emptySortedMap(),
                        DeletedTables.NONE,
                        ExecutedCalls.NONE,
                        TableDeletions.NONE,
                        Streams.NONE,
                        ClusterVersions.INITIAL,
                        ClusterSettings.NONE)
                .withAccessKey(initialKey);
    }

    public ClusterMap withVersion(long newVersion) {
        return new ClusterMap(
                clusterId,
                newVersion,
                topology,
                nextTableId,
                tables,
                accessKeys,
                deletedTables,
                executedCalls,
                tableDeletions,
                streams,
                versions,
                settings);
    }

    public ClusterMap withMinNextTableId(int minId) {
        return new ClusterMap(
                clusterId,
                version,
                topology,
                Math.max(nextTableId, minId),
                tables,
                accessKeys,
                deletedTables,
                executedCalls,
                tableDeletions,
                streams,
                versions,
                settings);
    }

    public ClusterMap withTopology(Topology newTopology) {
        return new ClusterMap(
                clusterId,
                version,
                newTopology,
                nextTableId,
                tables,
                accessKeys,
                deletedTables,
                executedCalls,
                tableDeletions,
                streams,
                versions,
                settings);
    }

    public ClusterMap withTable(TableDefinition table) {
        int newNextTableId = Math.max(nextTableId, Collections.max(table.listStorageIds()) + 1);
        return new ClusterMap(
                clusterId,
                version,
                topology,
                newNextTableId,
                copyWith(tables, table.name(), table),
                accessKeys,
                deletedTables,
                executedCalls,
                tableDeletions,
                streams,
                versions,
                settings);
    }

    public ClusterMap withoutTable(String name) {
        return new ClusterMap(
                clusterId,
                version,
                topology,
                nextTableId,
                copyWithout(tables, name),
                accessKeys,
                deletedTables,
                executedCalls,
                tableDeletions,
                streams,
                versions,
                settings);
    }

    public ClusterMap withAccessKey(AccessKey key) {
        return new ClusterMap(
                clusterId,
                version,
                topology,
                nextTableId,
                tables,
                copyWith(accessKeys, key.id(), key),
                deletedTables,
                executedCalls,
                tableDeletions,
                streams,
                versions,
                settings);
    }

    public ClusterMap withoutAccessKey(String id) {
        return new ClusterMap(
                clusterId,
                version,
                topology,
                nextTableId,
                tables,
                copyWithout(accessKeys, id),
                deletedTables,
                executedCalls,
                tableDeletions,
                streams,
                versions,
                settings);
    }

    ClusterMap withExecutedCalls(ExecutedCalls newCalls) {
        return new ClusterMap(
                clusterId,
                version,
                topology,
                nextTableId,
                tables,
                accessKeys,
                deletedTables,
                newCalls,
                tableDeletions,
                streams,
                versions,
                settings);
    }

    public ClusterMap withTableDeletions(TableDeletions newDeletions) {
        return new ClusterMap(
                clusterId,
                version,
                topology,
                nextTableId,
                tables,
                accessKeys,
                deletedTables,
                executedCalls,
                newDeletions,
                streams,
                versions,
                settings);
    }

    public ClusterMap withDeletedTables(DeletedTables newTables) {
        return new ClusterMap(
                clusterId,
                version,
                topology,
                nextTableId,
                tables,
                accessKeys,
                newTables,
                executedCalls,
                tableDeletions,
                streams,
                versions,
                settings);
    }

    public ClusterMap withStreams(Streams newStreams) {
        return new ClusterMap(
                clusterId,
                version,
                topology,
                nextTableId,
                tables,
                accessKeys,
                deletedTables,
                executedCalls,
                tableDeletions,
                newStreams,
                versions,
                settings);
    }

    public ClusterMap withVersions(ClusterVersions newVersions) {
        return new ClusterMap(
                clusterId,
                version,
                topology,
                nextTableId,
                tables,
                accessKeys,
                deletedTables,
                executedCalls,
                tableDeletions,
                streams,
                newVersions,
                settings);
    }

    public ClusterMap withSettings(ClusterSettings newSettings) {
        return new ClusterMap(
                clusterId,
                version,
                topology,
                nextTableId,
                tables,
                accessKeys,
                deletedTables,
                executedCalls,
                tableDeletions,
                streams,
                versions,
                newSettings);
    }

    private static <V> SortedMap<String, V> copyWith(SortedMap<String, V> source, String key, V value) {
        SortedMap<String, V> copy = new TreeMap<>(source);
        copy.put(key, value);
        return Collections.unmodifiableSortedMap(copy);
    }

    private static <V> SortedMap<String, V> copyWithout(SortedMap<String, V> source, String key) {
        SortedMap<String, V> copy = new TreeMap<>(source);
        copy.remove(key);
        return Collections.unmodifiableSortedMap(copy);
    }
}
