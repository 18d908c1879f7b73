package wold.node.recovery;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import wold.item.HashRange;
import wold.node.NodeLoop;
import wold.raft.ReplicaStatus;
import wold.runtime.PeerStatus;
import wold.transaction.replica.AppliedRange.PastSplit;
import wold.transaction.replica.RangeState;
import wold.transaction.replica.ShardState;

/**
 * A replica's part in splits. Without a leader, it is as of the end of the log, all of which a reset commits.
 *
 * @param startHash null for a child that has no range yet
 * @param discardedHash see {@link RangeState#findDiscardedHash}
 * @param retainedHash the store and the log have the rows below it. It exceeds {@code discardedHash} until the end of a split is applied
 * @param unlistedReplica set if the node's map lacks the shard, so that its status omits the replica
 */
public record ReplicaRange(
        int shard,
        @Nullable Long startHash,
        List<PastSplit> pastSplits,
        long discardedHash,
        long retainedHash,
        boolean hasImportedRows,
        ReplicaInventory.@Nullable Replica unlistedReplica) {

    /** Each element completes on {@code loop}. */
    public static List<CompletableFuture<ReplicaRange>> readRanges(NodeLoop loop) {
        List<CompletableFuture<ReplicaRange>> ranges = new ArrayList<>();
        for (ReplicaStatus status : loop.getRaft().listStatuses()) {
            ShardState state = loop.getTransactions().findState(status.shard());
            if (state != null) {
                ranges.add(CompletableFuture.completedFuture(
                        createRange(loop, status.shard(), state.getSplits().copyState(), null)));
            }
        }
        for (ReplicaStatus status : loop.getRaft().listUnplacedStatuses()) {
            var range = new CompletableFuture<ReplicaRange>();
            var replica = ReplicaInventory.Replica.createFrom(
                    loop.getContext().nodeId(), status, ReplicaStatus.WaitReason.ELECTION);
            RangeState.loadState(
                    loop.getStorage().getStore(status.shard()),
                    state -> range.complete(createRange(loop, status.shard(), state, replica)));
            ranges.add(range);
        }
        return ranges;
    }

    private static ReplicaRange createRange(
            NodeLoop loop, int shard, RangeState state, ReplicaInventory.@Nullable Replica unlistedReplica) {
        long appliedDiscardedHash = state.findDiscardedHash();
        if (loop.getRaft().getLeaderId(shard) == PeerStatus.NO_NODE) {
            var _ = loop.getRaft().visitCommands(shard, (_, index, command) -> state.previewCommand(index, command));
        }
        HashRange range = state.getRange();
        return new ReplicaRange(
                shard,
                range == null ? null : range.start(),
                state.getPastSplits(),
                state.findDiscardedHash(),
                Math.min(appliedDiscardedHash, state.getFirstRepeatedHash()),
                state.hasImportedRows(),
                unlistedReplica);
    }
}
