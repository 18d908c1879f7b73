package wold.transaction.participant;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wold.expression.WritePrograms;
import wold.item.Digest;
import wold.ledger.LedgerEntry;
import wold.transaction.coordinator.TailTokens;
import wold.transaction.loop.LoopServices;
import wold.transaction.protocol.Caller;
import wold.transaction.protocol.Command;
import wold.transaction.protocol.ItemChange;
import wold.transaction.protocol.Operation;
import wold.transaction.protocol.Outcome;
import wold.transaction.protocol.Request;
import wold.transaction.protocol.Result;
import wold.transaction.replica.ShardLeader;

/** Writes one item in one log entry, without a mark. */
public final class PlainWriter {

    private final LoopServices services;
    private final TailItems items;
    private final TailTokens tokens;

    public PlainWriter(LoopServices services, TailItems items, TailTokens tokens) {
        this.services = services;

        this.items = items;
        this.tokens = tokens;
    }

    public void handleWrite(ShardLeader leader, Caller caller, Request.Write write) {
        Operation operation = write.operation();
        Digest requestId = write.requestId();
        LedgerEntry entry = requestId == null ? null : tokens.findEntry(leader, requestId);
        if (requestId != null && entry != null) {
            tokens.replyFromEntry(
                    leader,
                    caller,
                    requestId,
                    entry.payload().equals(computePayload(operation))
                                    && Outcome.decode(entry.outcome()) instanceof Outcome.Final(Result result)
                            ? result
                            : new Result.Mismatch());
            return;
        }
        if (!leader.isAcceptingWork()) {
            leader.requestRetry(caller, false);
            return;
        }
        Result refusal = findRefusal(leader, caller);
        if (refusal != null) {
            leader.sendReply(caller, refusal);
            return;
        }
        TailItems.Effect effect = items.evaluateOperation(leader, operation);
        if (effect == null) {
            items.loadItems(leader, List.of(operation.key()), () -> handleWrite(leader, caller, write));
        } else {
            appendWrite(leader, caller, write, effect);
        }
    }

    public void handleDropTable(ShardLeader leader, Caller caller, int tableId) {
        leader.appendCommand(new Command.DropTable(tableId), true);
        leader.dropTable(tableId);
        leader.replyAfterCommit(caller, Outcome.Final.COMMITTED.result());
    }

    /** The leader's term has ended, so its writes will not be seen to commit. */
    public void abandonWrites(ShardLeader leader) {
        releaseWrites(leader, leader.uncommittedWriteCount);
    }

    private @Nullable Result findRefusal(ShardLeader leader, Caller caller) {
        // An operator must be able to add nodes to an overloaded or full cluster. A write of the map is conditional on
        // the map's version, so a stale one cannot apply twice.
        if (leader.shard == services.router.getShardCount()) {
            return null;
        }
        return services.isStale(caller) ? new Result.Refused(Result.Cause.STALE) : services.admission.findRefusal();
    }

    private void releaseWrites(ShardLeader leader, int count) {
        leader.uncommittedWriteCount -= count;
        services.admission.addUndecided(-count);
    }

    /** A rejected write is appended too: the commit confirms this leader, and a delayed duplicate stays rejected. */
    private void appendWrite(ShardLeader leader, Caller caller, Request.Write write, TailItems.Effect effect) {
        byte[] program = write.operation().program();
        ItemChange change = effect.change();
        Result result = change == null
                ? new Result.Cancelled(List.of(effect.reason()), -1)
                : new Result.Written(
                        WritePrograms.returnsOldItem(program) ? effect.oldItem() : null,
                        WritePrograms.returnsNewItem(program) ? change.value() : null);
        byte[] changes =
                change == null ? ItemChange.NO_CHANGES : ItemChange.encodeAll(List.of(change), services.scratch);
        long index = write.requestId() == null
                ? leader.appendCommand(new Command.Write(changes), true)
                : tokens.appendResult(leader, write.requestId(), computePayload(write.operation()), result, changes);
        if (change != null && change.isWrite()) {
            items.addWrite(leader, change, index);
        }
        services.admission.addUndecided(1);
        leader.uncommittedWriteCount++;
        leader.replyAfterCommit(caller, result);
        leader.awaitCommit(() -> releaseWrites(leader, 1));
        services.reachFaultPoint("writer.afterWriteAppended");
    }

    private Digest computePayload(Operation operation) {
        return Operation.computeDigest(List.of(operation), services.scratch);
    }
}
