package wold.node.recovery;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import wold.catalog.GlobalIndexChanges;
import wold.codec.ByteWriter;
import wold.item.TableDefinition;
import wold.ledger.RecordOrigin;
import wold.metadata.AccessKey;
import wold.metadata.ClusterMap;
import wold.metadata.distribution.MetadataClient;
import wold.placement.MapReset;
import wold.placement.ShardCommands;
import wold.raft.RaftHost;
import wold.raft.ReplicaStatus;
import wold.raft.recovery.ResetOrder;
import wold.raft.recovery.ResetResult;
import wold.runtime.Generations;
import wold.time.TimestampClock;
import wold.transaction.protocol.Command;
import wold.transaction.protocol.CommandCodec;
import wold.transaction.protocol.ItemChange;
import wold.transaction.protocol.SnapshotState;

/** Validates {@link ResetOrder}s, and creates the entries with which each new generation starts. */
public record ShardReset(AccessKey requesterKey, MapReset mapReset) {
    /** Each generation has its own snapshot epochs and table ids, so that no request for a lost one reaches another. */
    private static final int IDS_PER_GENERATION = RecordOrigin.IDS_PER_GENERATION;

    /** Throws {@link IllegalArgumentException} unless every shard and node of {@code orders} exists after the reset. */
    public void checkNodes(List<ResetOrder> orders, ClusterMap map) {
        if (isKeyRevoked(map)) {
            return;
        }
        ClusterMap newMap = orders.stream().anyMatch(order -> isMetadataOrder(order, map))
                ? mapReset.applyTo(map, requesterKey.id())
                : map;
        for (ResetOrder order : orders) {
            if (order.shard() >= newMap.topology().getGroupCount()) {
                throw new IllegalArgumentException("shard=" + order.shard() + " is not below groupCount="
                        + newMap.topology().getGroupCount());
            }
            for (int nodeId : Stream.concat(Stream.of(order.sourceId()), order.voters().stream())
                    .toList()) {
                if (newMap.topology().getNode(nodeId) == null) {
                    throw new IllegalArgumentException("nodeId=" + nodeId + " is not in this node's cluster map");
                }
            }
        }
    }

    public ResetResult applyOrder(RaftHost raft, ResetOrder order, ClusterMap map, long clusterMillis) {
        // The new map keeps requesterKey.
        if (isKeyRevoked(map)) {
            return ResetResult.KEY_REVOKED;
        }
        if (map.topology().getRanges().isAbandoned(order.shard())) {
            // The split was abandoned after the plan was made.
            return ResetResult.APPLIED;
        }
        if (!isMetadataOrder(order, map)) {
            ReplicaStatus status = raft.getStatus(order.shard());
            return raft.resetShard(
                    order,
                    Set.of(),
                    encodeDataCommands(
                            map, order.shard(), order.generation(), status == null || status.lastIndex() == 0));
        }
        // This version supersedes every lost one that a cache or an older disk still holds.
        ClusterMap newMap = GlobalIndexChanges.rebuildIndexes(
                        mapReset.applyTo(map, requesterKey.id()), order.generation())
                .withVersion(Generations.getFirstTerm(order.generation()))
                .withTableDeletions(map.tableDeletions().withRecoveryGap());
        // After a restart of all nodes, cluster time continues from a replica that can be older than the cached map.
        for (TableDefinition table : newMap.tables().values()) {
            if (table.history().activationMillis() > clusterMillis) {
                newMap = newMap.withTable(table.withHistory(table.history().withActivationMillis(clusterMillis)));
            }
        }
        byte[] changes = ItemChange.encodeAll(List.of(MetadataClient.createReplacement(newMap)), new ByteWriter(0));
        return raft.resetShard(
                order,
                mapReset.findRemovedIds(map.topology()),
                List.of(encodeCommand(
                        new Command.Write(TimestampClock.getFirstTimestamp(order.generation()), changes))));
    }

    /** Returns the commands with which the data shard {@code shard} starts {@code generation}. */
    static List<byte[]> encodeDataCommands(ClusterMap map, int shard, int generation, boolean isEmpty) {
        var snapshot = new SnapshotState(
                SnapshotState.INITIAL.token(), generation * IDS_PER_GENERATION, SnapshotState.Phase.RELEASED, 0, 0);
        Stream<Command> commands = Stream.of(
                new Command.SetSnapshot(snapshot), new Command.DropIndexes(GlobalIndexChanges.getFirstId(generation)));
        return Stream.concat(commands, ShardCommands.listCommands(map, shard, isEmpty).stream())
                .map(ShardReset::encodeCommand)
                .toList();
    }

    public boolean isKeyRevoked(ClusterMap map) {
        return !requesterKey.isSameKey(map.accessKeys().get(requesterKey.id()));
    }

    private static boolean isMetadataOrder(ResetOrder order, ClusterMap map) {
        return order.shard() == map.topology().getMetadataShard();
    }

    private static byte[] encodeCommand(Command command) {
        var writer = new ByteWriter(0);
        CommandCodec.writeCommand(writer, command);
        return writer.toByteArray();
    }
}
