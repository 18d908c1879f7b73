package wold.transaction.index;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import wold.expression.Evaluation;
import wold.expression.WriteEvaluator;
import wold.expression.WritePrograms;
import wold.item.HashRange;
import wold.item.KeyLayout;
import wold.runtime.ShardStore;
import wold.transaction.participant.IndexChanges;
import wold.transaction.participant.PredictionHolds;
import wold.transaction.participant.TailItems;
import wold.transaction.protocol.Caller;
import wold.transaction.protocol.IndexRequest;
import wold.transaction.protocol.IndexResult;
import wold.transaction.protocol.Operation;
import wold.transaction.protocol.PayloadSizes;
import wold.transaction.protocol.Result;
import wold.transaction.replica.ShardLeader;
import wold.transaction.support.RequestMemory;

/** Answers the {@link IndexRequest}s for the shards that one loop leads. */
public final class IndexRequests {
    private final RequestMemory memory;
    private final TailItems items;
    private final IndexChanges indexChanges;
    private final EntryWriter writer;
    private final Backfills backfills;
    private final WriteEvaluator evaluator = new WriteEvaluator();

    public IndexRequests(
            RequestMemory memory, TailItems items, IndexChanges indexChanges, EntryWriter writer, Backfills backfills) {
        this.memory = memory;
        this.items = items;
        this.indexChanges = indexChanges;
        this.writer = writer;
        this.backfills = backfills;
    }

    public void handleRequest(ShardLeader leader, Caller caller, IndexRequest request) {
        switch (request) {
            case IndexRequest.PredictEntries predict -> predictEntries(leader, caller, predict);
            case IndexRequest.WriteEntries write -> writer.writeEntries(leader, caller, write);
            case IndexRequest.Backfill backfill -> {
                // Every shard is polled until the backfill ends, while pages may reach it less often than its changes
                // expire.
                var _ = writer.trackEntries(leader);
                backfills.handleRequest(leader, caller, backfill.index());
            }
            case IndexRequest.DropIndexes drop ->
                leader.dropIndexesBelow(
                        drop.minIndexId(), () -> leader.replyAfterCommit(caller, new Result.Committed()));
            case IndexRequest.MeasureCollection measure ->
                leader.sendReply(
                        caller,
                        new Result.Index(new IndexResult.CollectionSize(measureCollection(leader, measure.itemKey()))));
        }
    }

    private static long measureCollection(ShardLeader leader, byte[] itemKey) {
        long hash = Integer.toUnsignedLong((int) KeyLayout.getPrefix(itemKey));
        var partition = new HashRange(hash, hash + 1);
        return IntStream.rangeClosed(0, KeyLayout.MAX_INDEX_NUMBER)
                .mapToLong(number -> leader.store.estimateStoredBytes(
                        partition.createKeyRange(KeyLayout.getKeySpaceId(KeyLayout.getTableId(itemKey), number))))
                .sum();
    }

    /**
     * A write can only be accepted after the item's mark has ended, which is usually by a commit. So the pending value is assumed,
     * unless it enlarges the entries by more than a small vote. It may never apply, and must not decline the transaction as too large.
     */
    @SuppressWarnings("ReferenceEquality")
    private void predictEntries(ShardLeader leader, Caller caller, IndexRequest.PredictEntries predict) {
        Operation operation = predict.operation();
        byte[] key = operation.key();
        List<Operation> entries = List.of();
        if (!leader.isTableDropped(key)) {
            boolean isMarked = items.findWriteMark(leader, key) != null;
            entries = isMarked ? computeEntries(leader, operation, items.getPendingValue(leader, key)) : entries;
            int excessBytes = PayloadSizes.getOperationBytes(entries)
                    - memory.getSmallVoteBytes(1, WritePrograms.getActionCount(operation.program()));
            if (!isMarked || excessBytes > 0) {
                byte[] item = items.getValue(leader, key);
                if (item == ShardStore.NOT_CACHED) {
                    items.loadItems(
                            leader,
                            List.of(key),
                            operation.program().length,
                            () -> predictEntries(leader, caller, predict));
                    return;
                }
                List<Operation> installedEntries = computeEntries(leader, operation, item);
                if (!isMarked || excessBytes > PayloadSizes.getOperationBytes(installedEntries)) {
                    entries = installedEntries;
                }
            }
        }
        int byteCount = PayloadSizes.getOperationBytes(entries);
        if (predict.allowedBytes() == IndexRequest.PredictEntries.CONFIRMED_SIZE) {
            leader.replyAfterConfirmation(caller, new Result.Sizes(List.of(byteCount)));
        } else if (byteCount > predict.allowedBytes()) {
            leader.sendReply(caller, new Result.Sizes(List.of(byteCount)));
        } else {
            if (!entries.isEmpty()) {
                PredictionHolds.recordPrediction(leader, key);
            }
            leader.sendReply(caller, new Result.Index(new IndexResult.Predicted(entries)));
        }
    }

    private List<Operation> computeEntries(ShardLeader leader, Operation operation, byte @Nullable [] item) {
        return evaluator.evaluate(operation.program(), item) instanceof Evaluation.Write write
                ? indexChanges.predictEntries(leader, operation, item, write.newItem())
                : List.of();
    }
}
