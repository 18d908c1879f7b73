package wold.node.recovery;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import wold.node.NodeLoop;
import wold.raft.ReplicaStatus;
import wold.transaction.protocol.Position;
import wold.transaction.replica.AttemptRecords;
import wold.transaction.replica.AttemptScan;
import wold.transaction.replica.LostEntries;
import wold.transaction.replica.ShardState;

/** Requests an {@link AttemptScan} of a node's replicas of {@code shards}; the body of {@code ScanAttempts}. */
public record AttemptQuery(List<Integer> shards, LostEntries lostEntries, Set<Position> attempts) {
    public AttemptQuery {
        shards = List.copyOf(shards);
        Objects.requireNonNull(lostEntries, "LostEntries is missing");
        attempts = Set.copyOf(attempts);
    }

    public List<AttemptRecords> scanReplicas(NodeLoop loop, Function<byte[], String> formatKey) {
        return shards.stream()
                .distinct()
                .filter(loop::ownsShard)
                .map(shard -> scanReplica(loop, shard, formatKey))
                .toList();
    }

    private AttemptRecords scanReplica(NodeLoop loop, int shard, Function<byte[], String> formatKey) {
        ReplicaStatus status = loop.getRaft().getStatus(shard);
        var scan = new AttemptScan(
                shard,
                lostEntries,
                attempts,
                formatKey,
                status == null ? 0 : status.appliedIndex(),
                loop.getRaft().findCommittedIndex(shard));
        ShardState state = loop.getTransactions().findState(shard);
        if (state != null) {
            scan.addState(state);
        }
        return loop.getRaft().visitCommands(shard, scan::addCommand)
                ? scan.finishScan()
                : new AttemptRecords(List.of(), List.of(), true, null);
    }
}
