package wold.node.recovery;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import wold.codec.ByteReader;
import wold.item.ShardSplit;
import wold.metadata.ClusterMap;
import wold.node.NodeLoop;
import wold.node.recovery.ReplicaInventory.Replica;
import wold.raft.ReplicaStatus;
import wold.raft.recovery.ResetOrder;
import wold.raft.recovery.ResetResult;
import wold.transaction.replica.ShardState;
import wold.transaction.split.DonorCopy;

/**
 * An operator's order to copy the rows of {@code child} from {@code donor}; see {@link DonorCopy}.
 *
 * @param generation the child's snapshot epochs and index ids start in it, as after a {@link ResetOrder}
 */
public record RowCopy(int child, int generation, Replica donor) {
    /** Throws {@link IllegalArgumentException} for a component that is out of range. */
    public RowCopy {
        if (generation < 0 || generation > ResetOrder.MAX_GENERATION || donor.shard() < 0 || donor.shard() >= child) {
            throw new IllegalArgumentException(
                    "expected generation in 0..%d and donorShard in 0..child-1, got generation=%d, donorShard=%d, child=%d"
                            .formatted(ResetOrder.MAX_GENERATION, generation, donor.shard(), child));
        }
    }

    /** Advances the first unfinished one of {@code copies} whose donors {@code loop} owns. The result has an entry for that one, if any. */
    public static List<Map.Entry<Integer, ResetResult>> pollCopies(
            List<RowCopy> copies, NodeLoop loop, ClusterMap map) {
        return copies.stream()
                .filter(copy -> loop.ownsShard(copy.donor.shard()) && !copy.isFinished(map))
                .findFirst()
                .map(copy -> Map.entry(copy.child, copy.pollCopy(loop, map)))
                .stream()
                .toList();
    }

    private boolean isFinished(ClusterMap map) {
        ShardSplit split = map.topology().getRanges().findSplit(child);
        return split != null && split.phase() == ShardSplit.Phase.FINISHED;
    }

    private ResetResult pollCopy(NodeLoop loop, ClusterMap map) {
        ShardSplit split = map.topology().getRanges().findSplit(child);
        ReplicaStatus status = loop.getRaft().getStatus(donor.shard());
        if (status != null && status.waitReason() == ReplicaStatus.WaitReason.LOADING_STATE) {
            return ResetResult.PENDING;
        }
        ShardState state = loop.getTransactions().findState(donor.shard());
        if (split == null
                || !split.awaitsDonor()
                || status == null
                || state == null
                || status.lastTerm() != donor.lastTerm()
                || status.lastIndex() != donor.lastIndex()
                || state.getSplits().hasDiscardedHash(split.splitHash())) {
            return ResetResult.DONOR_CHANGED;
        }
        loop.getTransactions()
                .getSplits()
                .continueCopy(
                        split,
                        new LocalDonor(
                                loop, status, state, ShardReset.encodeDataCommands(map, child, generation, false)));
        return ResetResult.PENDING;
    }

    /** {@code resetCommands} follow the log, so that the child inherits the tables and streams of the recovered map. */
    private record LocalDonor(NodeLoop loop, ReplicaStatus status, ShardState state, List<byte[]> resetCommands)
            implements DonorCopy.Donor {
        @Override
        public int getShard() {
            return status.shard();
        }

        @Override
        public ShardState getState() {
            return state;
        }

        @Override
        public boolean isUnchanged() {
            ReplicaStatus current = loop.getRaft().getStatus(getShard());
            return current != null
                    && current.appliedIndex() == status.appliedIndex()
                    && Objects.equals(state, loop.getTransactions().findState(getShard()));
        }

        @Override
        public void applyCommands(ShardState target) {
            var _ = loop.getRaft().visitCommands(getShard(), (term, index, command) -> {
                if (index > status.appliedIndex()) {
                    target.applyCommand(term, index, command, status.lastIndex());
                }
            });
            resetCommands.forEach(
                    command -> target.applyCommand(status.lastTerm(), status.lastIndex(), new ByteReader(command), 0));
        }
    }
}
