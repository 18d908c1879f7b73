package wold.transaction.split;

import java.util.List;
import java.util.function.Consumer;
import wold.codec.ByteWriter;
import wold.item.HashRange;
import wold.item.ShardSplit;
import wold.raft.Replica;
import wold.transaction.protocol.Command;
import wold.transaction.protocol.CommandCodec;
import wold.transaction.protocol.ItemChange;
import wold.transaction.protocol.Position;
import wold.transaction.protocol.Request;
import wold.transaction.protocol.Result;
import wold.transaction.protocol.SplitBatch;
import wold.transaction.replica.ShardState;

/** The leader of a group that has no range yet, for one term. It logs its parent's batches, and answers once they are applied. */
public final class SplitChild {
    private static final int MAX_DELETED_ROWS = 1024;
    private static final int MAX_DELETED_BYTES = 1 << 20;

    private final SplitContext context;
    private final Replica replica;
    private final ShardState state;
    private final SplitMap map;
    private final Runnable onActive;
    private long appendedSequence;
    private boolean isServing = true;

    /** {@code onActive} runs once the shard has its range, and its whole log is applied. */
    SplitChild(SplitContext context, SplitMap map, Replica replica, ShardState state, Runnable onActive) {
        this.map = map;
        this.context = context;
        this.replica = replica;
        this.state = state;
        this.onActive = onActive;
    }

    public void stopServing() {
        isServing = false;
    }

    /** Returns false if {@code request} is not for a group without a range. */
    public boolean handleRequest(Request request, Consumer<Result> sendReply) {
        if (request instanceof Request.Import(SplitBatch batch)) {
            handleBatch(batch, sendReply);
            return true;
        }
        if (request instanceof Request.FinishSplit) {
            sendReply.accept(Result.Imported.REJECTED);
            return true;
        }
        return false;
    }

    /** A split finishes without the child's range only if its source shard has lost the rows too. The child then serves those that it has. */
    boolean pollMap() {
        if (!isServing || replica.requestApply() || replica.getAppliedIndex() < replica.getLastIndex()) {
            return !isServing;
        }
        if (state.getRange() != null) {
            onActive.run();
        } else if (map.getVersion() >= state.getMinMapVersion() && hasPhase(ShardSplit.Phase.FINISHED)) {
            for (Command command :
                    map.listShardCommands(replica.getShard(), !state.getSplits().hasImportedRows())) {
                CommandCodec.writeCommand(replica.beginEntry(), command);
                var _ = replica.endEntry(true);
            }
        }
        return !isServing;
    }

    private boolean hasPhase(ShardSplit.Phase phase) {
        ShardSplit split = map.getRanges().findSplit(replica.getShard());
        return split != null && split.phase() == phase;
    }

    private void handleBatch(SplitBatch batch, Consumer<Result> sendReply) {
        // The original of a resend gets the answer. A refusal, which its size can cause, would make the parent repeat
        // it forever.
        if (replica.getAppliedIndex() < replica.getLastIndex()
                && batch.sequence() != SplitBatch.OPENING_SEQUENCE
                && batch.sequence() == appendedSequence) {
            return;
        }

        // The parent has given up the range before it sends the last batch.
        if (batch.inheritedState().length == 0 && (!replica.isAcceptingWork() || lacksSpace(batch))) {
            sendReply.accept(new Result.Unknown());
        } else if (batch.sequence() == SplitBatch.OPENING_SEQUENCE) {
            appendBatch(batch, sendReply, () -> deleteRows(batch.session(), sendReply));
        } else {
            long previousIndex = replica.getLastIndex();
            appendBatch(
                    batch,
                    sendReply,
                    () -> sendReply.accept(
                            replica.isOnEveryVoter(previousIndex)
                                    ? Result.Imported.REPLICATED
                                    : Result.Imported.APPLIED));
        }
    }

    /**
     * A refusal leads to an abandonment only while the split is in the phase COPYING. Later only the split's end frees the space
     * of the copy, so its batches may use the disk's reserve as deletions do.
     */
    private boolean lacksSpace(SplitBatch batch) {
        if (!hasPhase(ShardSplit.Phase.COPYING)) {
            return context.admission().lacksReserve(replica);
        }
        return context.admission().lacksSpace(replica, List.of())
                || (batch.sequence() != SplitBatch.OPENING_SEQUENCE
                        && context.admission().lacksLedgerHeadroom());
    }

    /** Earlier sessions can add no row once {@code session} is applied. */
    private void deleteRows(Position session, Consumer<Result> sendReply) {
        state.getStore().scan(HashRange.ALL_KEYS, false, MAX_DELETED_ROWS, MAX_DELETED_BYTES, rows -> {
            if (rows.isEmpty()) {
                sendReply.accept(Result.Imported.APPLIED);
            } else if (isServing) {
                byte[] deletions = ItemChange.encodeAll(
                        rows.stream()
                                .map(row -> new ItemChange(row.key(), true, null))
                                .toList(),
                        new ByteWriter(0));
                appendBatch(
                        SplitBatch.createOpening(session, deletions),
                        sendReply,
                        () -> sendReply.accept(Result.Imported.CLEARING));
            }
        });
    }

    private void appendBatch(SplitBatch batch, Consumer<Result> sendReply, Runnable onAccepted) {
        appendedSequence = batch.sequence();
        CommandCodec.writeCommand(replica.beginEntry(), new Command.Import(batch));
        long index = replica.endEntry(true);
        context.loop().reachFaultPoint("split.afterBatchAppended");

        context.timers().repeatUntil(0, () -> {
            if (isServing && (replica.requestApply() || replica.getAppliedIndex() < index)) {
                return false;
            }
            if (state.getRange() != null) {
                if (isServing && replica.getAppliedIndex() < replica.getLastIndex()) {
                    return false;
                }
                sendReply.accept(Result.Imported.ACTIVE);
                if (isServing) {
                    onActive.run();
                    context.loop().reachFaultPoint("split.afterActivation");
                }
            } else if (!isServing) {
                sendReply.accept(new Result.Unknown());
            } else if (state.getSplits().getNextSequence(batch.session()) > batch.sequence()) {
                onAccepted.run();
            } else {
                sendReply.accept(Result.Imported.REJECTED);
            }
            return true;
        });
    }
}
