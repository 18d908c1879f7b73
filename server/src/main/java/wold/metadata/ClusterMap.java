package wold.metadata;

import io.soabase.recordbuilder.core.RecordBuilder;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import wold.item.Digest;
import wold.item.KeyLayout;
import wold.item.ShardSplit;
import wold.item.TableDefinition;
import wold.routing.Topology;
import wold.runtime.Generations;
import wold.runtime.Versions;

/**
 * Everything that the metadata group stores. Immutable.
 *
 * @param clusterId a fingerprint of the founders and the creation settings
 * @param version 0 for the bootstrap map, which is never stored; one more with each write
 * @param tables by name
 * @param accessKeys by id
 */
@RecordBuilder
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
        ClusterSettings settings,
        TableEvents tableEvents,
        Backups backups) {

    public static ClusterMap createBootstrap(Topology topology, AccessKey initialKey) {
        return createBootstrap(topology, initialKey, Versions.SUPPORTED.max());
    }

    public static ClusterMap createBootstrap(Topology topology, AccessKey initialKey, int clusterVersion) {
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
                        ClusterVersions.createInitial(clusterVersion),
                        ClusterSettings.NONE,
                        TableEvents.NONE,
                        Backups.NONE)
                .withAccessKey(initialKey);
    }

    public ClusterMap withVersion(long newVersion) {
        return ClusterMapBuilder.builder(this).version(newVersion).build();
    }

    public ClusterMap withMinNextTableId(int minId) {
        return ClusterMapBuilder.builder(this)
                .nextTableId(Math.max(nextTableId, minId))
                .build();
    }

    public ClusterMap withTopology(Topology newTopology) {
        return ClusterMapBuilder.builder(this).topology(newTopology).build();
    }

    public ClusterMap withTable(TableDefinition table) {
        int newNextTableId = Math.max(nextTableId, Collections.max(table.listStorageIds()) + 1);
        return ClusterMapBuilder.builder(this)
                .nextTableId(newNextTableId)
                .tables(copyWith(tables, table.name(), table))
                .build();
    }

    public ClusterMap withoutTable(String name) {
        return ClusterMapBuilder.builder(this).tables(copyWithout(tables, name)).build();
    }

    public ClusterMap withAccessKey(AccessKey key) {
        return ClusterMapBuilder.builder(this)
                .accessKeys(copyWith(accessKeys, key.id(), key))
                .build();
    }

    public ClusterMap withoutAccessKey(String id) {
        return ClusterMapBuilder.builder(this)
                .accessKeys(copyWithout(accessKeys, id))
                .build();
    }

    public ClusterMap withExecutedCalls(ExecutedCalls newCalls) {
        return ClusterMapBuilder.builder(this).executedCalls(newCalls).build();
    }

    public ClusterMap withTableDeletions(TableDeletions newDeletions) {
        return ClusterMapBuilder.builder(this).tableDeletions(newDeletions).build();
    }

    public ClusterMap withDeletedTables(DeletedTables newTables) {
        return ClusterMapBuilder.builder(this).deletedTables(newTables).build();
    }

    public ClusterMap withStreams(Streams newStreams) {
        return ClusterMapBuilder.builder(this).streams(newStreams).build();
    }

    public ClusterMap withVersions(ClusterVersions newVersions) {
        return ClusterMapBuilder.builder(this).versions(newVersions).build();
    }

    public ClusterMap withSettings(ClusterSettings newSettings) {
        return ClusterMapBuilder.builder(this).settings(newSettings).build();
    }

    public ClusterMap withTableEvents(TableEvents newEvents) {
        return ClusterMapBuilder.builder(this).tableEvents(newEvents).build();
    }

    public ClusterMap withBackups(Backups newBackups) {
        return ClusterMapBuilder.builder(this).backups(newBackups).build();
    }

    /** Also finds the key of the backups' runner, which {@code accessKeys} lacks. */
    public @Nullable AccessKey findAccessKey(String id) {
        AccessKey key = accessKeys.get(id);
        return key != null ? key : backups.runner().findAccessKey(id);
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

    /** Returns the {@link ShardSplit#generation} of a split that starts in this map.  */
    public int getSplitGeneration() {
        return Math.toIntExact(Generations.getGeneration(version));
    }

    /** Returns whether {@code shard} is a child that has never served. A recovery can have lost the later phases of an older split. */
    public boolean isNewCopy(int shard) {
        ShardSplit split = topology.getRanges().findSplit(shard);
        return split != null && split.phase() == ShardSplit.Phase.COPYING && split.generation() == getSplitGeneration();
    }
}
